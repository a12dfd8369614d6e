"""What every step knows of the fleet, from its command line."""

import json
from argparse import Namespace
from pathlib import Path
from typing import Any

from harness.tools import output_of


def floors(options: Namespace) -> dict[str, str]:
    """Of each machine, in the order that numbers their peers."""
    return dict(line.split() for line in options.machines.read_text().splitlines())


def peer_count(options: Namespace) -> int:
    return len(floors(options)) * int(options.peers_each)


def own_peers(options: Namespace) -> range:
    first = list(floors(options)).index(options.host) * options.peers_each
    return range(first, first + options.peers_each)


def program(options: Namespace) -> Path:
    return Path(options.package, "bin", "deskfarm")


def as_admin(options: Namespace) -> list[str]:
    return [str(program(options)), "--profile", str(options.folder / "admin" / "profile")]


def ask(options: Namespace, *words: object) -> str:
    return output_of(*as_admin(options), *words)


def note(file: Path, record: dict[str, Any]) -> None:
    with file.open("a") as lines:
        lines.write(json.dumps(record, separators=(",", ":")) + "\n")


def notes(folder: Path, name: str) -> list[dict[str, Any]]:
    return [json.loads(line) for file in folder.rglob(name) for line in file.read_text().splitlines()]
