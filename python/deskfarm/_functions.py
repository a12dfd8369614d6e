"""Packs a function for the PCs, and puts together what it gave. docs/formats/functions.md has the formats."""

import functools
import importlib.util
import marshal
import os
import sys
import tempfile
import types
import weakref
import zipfile
from collections.abc import Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any

from . import _pickling, _task
from ._errors import ProgrammingError

_MOST_BYTES = 100_000_000

# The PCs need none of these installed. Each comes after those that it imports.
_MODULES = [_task.CLOUDPICKLE, *(f"deskfarm._{name}" for name in [
    "pandas_results", "own_objects", "results", "stored_rows", "tables", "rebuilding", "task", "preloading",
    "serving"])]


class Shipment:
    """A call and its items, in a file that lasts as long as this does."""

    def __init__(self, call: _task.Call, items: Sequence[object] = (), shares: int = 0) -> None:
        self.classes: list[type] = []
        members = _pickling.members(call, items, shares, self.classes)
        if sum(map(len, members.values())) > _MOST_BYTES:
            raise ProgrammingError("A function, with its items and all that it refers to, may have 100 MB."
                                   " Store large data as a table, and use map_batches.")
        descriptor, path = tempfile.mkstemp(prefix="deskfarm-function-")
        weakref.finalize(self, os.remove, path)
        with open(descriptor, "wb") as file, zipfile.ZipFile(file, "w") as archive:
            for name, content in (_runtime() | members).items():
                archive.writestr(zipfile.ZipInfo(name), content)
        self.options: dict[str, object] = {
            "function": path, "shares": shares,
            "python": [sys.executable, f"python3.{sys.version_info.minor}", "python3"]}


def with_env(options: Mapping[str, object]) -> dict[str, object]:
    """The gateway may have another working folder."""
    env = options.get("env")
    if env is None:
        return {name: value for name, value in options.items() if name != "env"}
    if not isinstance(env, (str, os.PathLike)) or not os.path.isfile(path := os.path.abspath(os.path.expanduser(env))):
        raise ProgrammingError(f"env= takes a zip or tar file, such as conda-pack makes, and {env} is no file.")
    return {**options, "env": path}


def messages(batches: Iterable[Any]) -> Iterator[bytes]:
    """Each is in pieces, and a NULL follows its last."""
    pieces: list[bytes] = []
    for batch in batches:
        for piece in batch.column(0).to_pylist():
            if piece is None:
                yield b"".join(pieces)
                pieces = []
            else:
                pieces.append(piece)


@functools.cache
def _runtime() -> dict[str, bytes]:
    members = {"version": f"3.{sys.version_info.minor}".encode()}
    for name in _MODULES:
        source = importlib.util.decode_source(Path(str(importlib.import_module(name).__file__)).read_bytes())
        code: types.CodeType = compile(source, f"<{name}>", "exec")
        members[f"module/{_task.shipped_name(name)}"] = marshal.dumps(code)
    return members
