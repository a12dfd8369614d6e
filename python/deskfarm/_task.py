"""What a task does on a PC. This module and _results are shipped with each function, and no other of ours."""

import decimal
import functools
import importlib
import io
import pickle
import sys
import types
import zipfile
from collections.abc import Callable, Iterator
from typing import Any

from . import _results

RANDOM_MODULES = ["random", "numpy.random"]


def global_generator(module: str) -> Any:
    return importlib.import_module(module).random.__self__


def new_module(variables: dict[str, object]) -> types.ModuleType:
    module = types.ModuleType("")
    set_variables(module, variables)
    return module


def set_variables(module: types.ModuleType, variables: dict[str, object]) -> None:
    vars(module).update(variables)


def same(value: object) -> object:
    return value


def function_in(module: types.ModuleType, make: Callable[..., object], code: object, *arguments: object) -> object:
    return make(code, vars(module), *arguments)


def cached(function: Callable[..., object], parameters: dict[str, Any]) -> object:
    return functools.lru_cache(**parameters)(function)


class _ShareUnpickler(pickle.Unpickler):
    def __init__(self, share: bytes, common: list[object]) -> None:
        super().__init__(io.BytesIO(share))
        self._common = common

    def persistent_load(self, number: int) -> object:
        return self._common[number]


class Task:
    """Is called with each batch of rows, and gives messages for the client."""

    def __init__(self, shipment: zipfile.ZipFile) -> None:
        self._shipment = shipment
        unpickler = pickle.Unpickler(io.BytesIO(shipment.read("call")))
        self._call, self._common, variables_of_items, rounding = unpickler.load()
        decimal.setcontext(rounding)
        for holder, variables in variables_of_items.items():
            set_variables(holder, variables)
        self.classes, self._generators = unpickler.load()
        self._states = pickle.dumps(self._generators)
        # Every task is a fork of one process.
        for module in sys.modules.keys() & RANDOM_MODULES:
            global_generator(module).seed()

    def __call__(self, stream: bytes) -> Iterator[bytes]:
        for message in self._call.run(stream, self):
            if pickle.dumps(self._generators) != self._states:
                raise RuntimeError("The function drew from a random generator that was made outside it, so every task"
                                   " would draw the same numbers. Make one inside it, as by default_rng(item).")
            yield message

    def share(self, number: int) -> Any:
        return _ShareUnpickler(self._shipment.read(f"share/{number}"), self._common).load()


class Call:
    def __init__(self, function: Callable[[Any], Any]) -> None:
        self.function = function

    def run(self, stream: bytes, task: Task) -> Iterator[bytes]:
        raise NotImplementedError


class ItemCall(Call):
    """Its rows are the numbers of shares of the items. They come as lines, so the PCs need no pyarrow."""

    def run(self, stream: bytes, task: Task) -> Iterator[bytes]:
        for number, item in (each for line in stream.split() for each in task.share(int(line))):
            try:
                yield _results.dump((number, self.function(item)), task.classes)
            except Exception as error:
                setattr(error, "__notes__", [*getattr(error, "__notes__", []), f"That was item {number}: {item!r:.99}"])
                raise


class BatchCall(Call):
    def __init__(self, function: Callable[[Any], Any], schema: Any) -> None:
        super().__init__(function)
        self.schema = schema

    def run(self, stream: bytes, task: Task) -> Iterator[bytes]:
        import pyarrow as pa  # type: ignore[import]
        for batch in pa.ipc.open_stream(stream):
            made = self.function(batch)
            if made is not None:
                for each in self._conform(pa, made).to_batches():
                    yield each.serialize().to_pybytes()

    def _conform(self, pa: Any, made: Any) -> Any:
        pandas = sys.modules.get("pandas")
        if pandas and isinstance(made, pandas.DataFrame):
            table = pa.Table.from_pandas(made, preserve_index=any(made.index.names))
        else:
            table = pa.table(made)
        if sorted(table.column_names) != sorted(self.schema.names):
            raise ValueError(f"The function gave the columns {table.column_names}, not {self.schema.names}.")
        # This cast refuses to lose a fraction or to overflow.
        return table.select(self.schema.names).cast(self.schema)
