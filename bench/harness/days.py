"""A history and the days that follow it, all from one generated data set."""

import math
from collections.abc import Iterator
from pathlib import Path

from . import inputs


def hold_back(claims: Path, days: Path, gb: float, count: int, share: float) -> list[Path]:
    """Generates claims, and moves this many days out of them, each with this share of the rows."""
    inputs.claims(claims, gb)
    days.mkdir()
    files = sorted(claims.iterdir())
    day_bytes = round(share * gb * 1e9)
    made: list[Path] = []
    while len(made) < count:
        source = files.pop()
        header, _, body = source.read_bytes().partition(b"\n")
        pieces = cut(body, math.ceil(min(day_bytes, len(body))))
        for _, piece in zip(range(count - len(made)), pieces):
            made.append(days / f"day-{len(made):03}.csv")
            made[-1].write_bytes(header + b"\n" + piece)
        source.write_bytes(header + b"\n" + b"".join(pieces))
    return made


def cut(rows: bytes, size: int) -> Iterator[bytes]:
    """Pieces of whole rows. A short rest goes with the last. A quoted note may hold line feeds."""
    start = 0
    while start < len(rows):
        end = len(rows) if len(rows) - start < 2 * size else rows.index(b"\n", start + size) + 1
        while rows.count(b'"', start, end) % 2:
            end = rows.index(b"\n", end) + 1
        yield rows[start:end]
        start = end
