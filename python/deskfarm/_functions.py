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
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from typing import Any

from . import _pickling, _task
from ._errors import ProgrammingError

_MOST_BYTES = 100_000_000

# The PCs need none of these installed. Each comes after those that it imports.
_MODULES = [_task.CLOUDPICKLE, "deskfarm._pandas_results", "deskfarm._results", "deskfarm._task"]


class Shipment:
    """A call and its tasks' shares of items, in a file that lasts as long as this does."""

    def __init__(self, call: _task.Call, shares: Sequence[object] = ()) -> None:
        self.classes: list[type] = []
        members = _pickling.members(call, shares, self.classes)
        if sum(map(len, members.values())) > _MOST_BYTES:
            raise ProgrammingError("A function, with its items and all that it refers to, may have 100 MB."
                                   " Store large data as a table, and use map_batches.")
        descriptor, path = tempfile.mkstemp(prefix="deskfarm-function-")
        weakref.finalize(self, os.remove, path)
        with open(descriptor, "wb") as file, zipfile.ZipFile(file, "w") as archive:
            for name, content in (_runtime() | members).items():
                archive.writestr(zipfile.ZipInfo(name), content)
        self.options = {"function": path, "python": [sys.executable, f"python3.{sys.version_info.minor}", "python3"]}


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
        source = importlib.util.decode_source(Path(str(sys.modules[name].__file__)).read_bytes())
        code: types.CodeType = compile(source, f"<{name}>", "exec")
        members[f"module/{_task.shipped_name(name)}"] = marshal.dumps(code)
    return members
