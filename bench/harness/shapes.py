"""Inputs of unlike shapes, for timing the put. Each maker fills a new folder with about so many gigabytes."""

from collections.abc import Callable
from pathlib import Path

from . import inputs, oracle
from .tools import output_of

ROWS_PER_SMALL_FILE = 200
MOST_SMALL_FILES = 10_000


def _draw(salt: int, below: int) -> str:
    return f"(hash(range * 1009 + {salt}) % {below})::BIGINT"


def _word(salt: int, vocabulary: int) -> str:
    rank = f"pow({vocabulary}, {_draw(salt, 1_000_000)} / 1e6)::BIGINT"
    return f"translate(to_base({rank} * 1000003, 23), '0123456789ABCDEFGHIJKLM', 'aeiouaeioubcdfghklmnrst')"


def _table(folder: Path, columns: list[str], rows: float) -> None:
    folder.mkdir()
    oracle.query(f"COPY (SELECT {', '.join(columns)} FROM range({round(rows)})) TO '{folder}/all.csv'; SELECT 1")


def people(folder: Path, gb: float) -> None:
    """One file that is mostly text: names, addresses, ids and remarks."""
    remark = ", ".join(_word(20 + place, 20_000) for place in range(9))
    columns = [
        "md5(range::VARCHAR)::UUID AS id",
        f"{_word(1, 3_000)} || ' ' || {_word(2, 100_000)} AS name",
        f"{_word(3, 100_000)} || '@' || {_word(4, 500)} || '.example' AS email",
        f"{_draw(5, 300)} || ' ' || {_word(6, 10_000)} || ' Road, ' || {_word(7, 800)} AS address",
        f"'+44 ' || (1000 + {_draw(8, 9000)}) || ' ' || (100000 + {_draw(9, 900_000)}) AS phone",
        f"TIMESTAMP '2020-01-01' + to_seconds({_draw(10, 200_000_000)}) AS joined",
        f"['open', 'lapsed', 'in arrears', NULL][1 + {_draw(11, 4)}] AS status",
        f"{_draw(12, 2)} = 0 AS consents",
        f"concat_ws(' ', {remark}) AS remark",
    ]
    _table(folder, columns, gb * 1e9 / 215)


def wide(folder: Path, gb: float) -> None:
    """One file of 200 columns: amounts, measurements, flags, dates and gaps."""
    kinds: list[Callable[[int], str]] = [
        lambda salt: _draw(salt, 1000),
        lambda salt: f"({_draw(salt, 10_000_000)} / 100)::DECIMAL(12, 2)",
        lambda salt: f"{_draw(salt, 1_000_000)} / 7919",
        lambda salt: f"['Y', 'N'][1 + {_draw(salt, 2)}]",
        lambda salt: f"DATE '2015-01-01' + {_draw(salt, 4000)}::INTEGER",
        lambda salt: f"if({_draw(salt, 5)} = 0, {_draw(salt + 500, 100_000)}, NULL)",
        lambda salt: _word(salt, 40),
        lambda salt: f"{_draw(salt, 2)}",
    ]
    _table(folder, [f"{kinds[place % len(kinds)](place)} AS c{place}" for place in range(200)], gb * 1e9 / 1450)


def gzipped(folder: Path, gb: float) -> None:
    inputs.claims(folder, gb)
    output_of("sh", "-c", 'find "$0" -type f -print0 | xargs -0 -n 1 -P "$(nproc)" gzip -1', folder)


def small(folder: Path, gb: float) -> None:
    """Claims in files of about 20 kB."""
    inputs.claims(folder, min(gb, 0.3))
    count = 0
    for file in sorted(folder.iterdir()):
        header, *lines = file.read_bytes().splitlines(keepends=True)
        file.unlink()
        rows = [line for line in lines if b'"' not in line and line.count(b",") == header.count(b",")]
        for first in range(0, len(rows), ROWS_PER_SMALL_FILE)[: MOST_SMALL_FILES - count]:
            (folder / f"{count}.csv").write_bytes(header + b"".join(rows[first : first + ROWS_PER_SMALL_FILE]))
            count += 1


SHAPES: dict[str, Callable[[Path, float], None]] = {
    "claims": inputs.claims,
    "people": people,
    "wide": wide,
    "words": inputs.words,
    "gzipped": gzipped,
    "small": small,
}
