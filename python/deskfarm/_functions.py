"""Packs a function for the PCs, and puts together what it gave. docs/formats/functions.md has the formats."""

import functools
import importlib.util
import io
import marshal
import os
import random
import sys
import tempfile
import threading
import types
import weakref
import zipfile
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import cloudpickle  # type: ignore[import]

from . import _task
from ._errors import ProgrammingError

_MOST_BYTES = 100_000_000

# The PCs need none of these installed. Each comes after those that it imports.
_MODULES = ["cloudpickle.cloudpickle", "deskfarm._results", "deskfarm._task"]

_registry_lock = threading.Lock()


class Shipment:
    """A call and its tasks' shares of items, in a file that lasts as long as this does."""

    def __init__(self, call: _task.Call, shares: Sequence[object] = ()) -> None:
        self.classes: list[type] = []
        self._generators: list[object] = []
        with _own_modules_by_value():
            members = {f"share/{number}": self._pickle(share) for number, share in enumerate(shares)}
            if len(set(map(id, self._generators))) < len(self._generators):
                raise ProgrammingError("Several items hold one random generator, so they would draw the same numbers."
                                       " Give each its own, as by rng.spawn(n).")
            members["call"] = self._pickle(call)
            members["classes"] = cloudpickle.dumps(self.classes)
        if sum(map(len, members.values())) > _MOST_BYTES:
            raise ProgrammingError("A function, with its items and all that it refers to, may have 100 MB."
                                   " Store large data as a table, and use map_batches.")
        descriptor, path = tempfile.mkstemp(prefix="deskfarm-function-")
        weakref.finalize(self, os.remove, path)
        with open(descriptor, "wb") as file, zipfile.ZipFile(file, "w") as archive:
            for name, content in (_runtime() | members).items():
                archive.writestr(zipfile.ZipInfo(name), content)
        self.options = {"function": path, "python": [sys.executable, f"python3.{sys.version_info.minor}", "python3"]}

    def _pickle(self, value: object) -> bytes:
        """The value, and then the random generators within it."""
        file = io.BytesIO()
        pickler = _Pickler(file, self.classes)
        pickler.dump(value)
        pickler.dump(list(pickler.generators))
        self._generators += pickler.generators
        return file.getvalue()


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


class _Pickler(cloudpickle.Pickler):  # type: ignore[misc]
    """Notes the user's own classes, and random generators."""

    def __init__(self, file: io.BytesIO, classes: list[type]) -> None:
        super().__init__(file)
        self._classes = classes
        self.generators: list[object] = []

    def reducer_override(self, value: Any) -> Any:
        if isinstance(value, type) and _is_own(value.__module__) and value not in self._classes:
            self._classes.append(value)
        for module in _task.RANDOM_MODULES:
            # As after `from random import gauss`. A copy would give every task the same draws.
            if module in sys.modules and value is _task.global_generator(module):
                return _task.global_generator, (module,)
        numpy = sys.modules.get("numpy.random")
        if isinstance(value, random.Random) or (numpy and isinstance(value, (numpy.RandomState, numpy.Generator))):
            self.generators.append(value)
        return super().reducer_override(value)


@contextmanager
def _own_modules_by_value() -> Iterator[None]:
    with _registry_lock:
        registered = cloudpickle.list_registry_pickle_by_value() | {"__main__"}
        own = [module for name, module in list(sys.modules.items())
               if "." not in name and name not in registered and _is_own(name) and module.__name__ == name]
        for module in own:
            cloudpickle.register_pickle_by_value(module)
        try:
            yield
        finally:
            for module in own:
                cloudpickle.unregister_pickle_by_value(module)


@functools.cache
def _is_own(module: str) -> bool:
    """Whether it is the script or notebook, or a source file that nothing installed."""
    package = module.partition(".")[0]
    if package == "__main__":
        return True
    file = Path(getattr(sys.modules.get(package), "__file__", None) or "")
    if package in sys.stdlib_module_names or package == __package__ or file.suffix != ".py":
        return False
    folder = file.parent.parent if file.name == "__init__.py" else file.parent
    return not folder.name.endswith("-packages") and not any(folder.glob("*.dist-info"))


@functools.cache
def _runtime() -> dict[str, bytes]:
    members = {"version": f"3.{sys.version_info.minor}".encode()}
    for name in _MODULES:
        source = importlib.util.decode_source(Path(str(sys.modules[name].__file__)).read_bytes())
        code: types.CodeType = compile(source, f"<{name}>", "exec")
        members[f"module/{name}"] = marshal.dumps(code)
    return members
