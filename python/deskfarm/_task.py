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

CLOUDPICKLE = "cloudpickle.cloudpickle"
RANDOM_MODULES = ["random", "numpy.random"]
SAME_DRAWS = ("The function drew from a random generator that was made outside it, so every task"
              " would draw the same numbers. Make one inside it, as by default_rng(item).")


def shipped_name(module: str) -> str:
    """Under its own name, our copy of one module of cloudpickle would hide the PC's whole package."""
    return "deskfarm._cloudpickle" if module == CLOUDPICKLE else module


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


def register(dispatcher: Any, functions: dict[type, object]) -> None:
    for kind, function in functions.items():
        dispatcher.register(kind, function)


class _Unpickler(pickle.Unpickler):
    def find_class(self, module: str, name: str) -> Any:
        return super().find_class(shipped_name(module), name)


class _ShareUnpickler(_Unpickler):
    def __init__(self, share: bytes, common: list[object]) -> None:
        super().__init__(io.BytesIO(share))
        self._common = common

    def persistent_load(self, number: int) -> object:
        return self._common[number]


class _StatePickler(pickle.Pickler):
    def reducer_override(self, value: object) -> Any:
        # The caller's own classes and functions came by value, and have no name here.
        return (abs, (id(value),)) if isinstance(value, (type, types.FunctionType)) else NotImplemented


def _state(value: object) -> bytes:
    """Only to compare with another of this process."""
    file = io.BytesIO()
    _StatePickler(file).dump(value)
    return file.getvalue()


class Task:
    """Is called with each batch of rows, and gives messages for the client."""

    def __init__(self, shipment: zipfile.ZipFile) -> None:
        self._shipment = shipment
        unpickler = _Unpickler(io.BytesIO(shipment.read("call")))
        self._call, self._common, variables_of_items, rounding = unpickler.load()
        decimal.setcontext(rounding)
        for holder, variables in variables_of_items.items():
            set_variables(holder, variables)
        self.classes, self._generators, self._seeds = unpickler.load()
        self._seed_states = list(map(_state, self._seeds))
        self._states = _state(self._generators)
        # Every task is a fork of one process.
        for module in sys.modules.keys() & RANDOM_MODULES:
            global_generator(module).seed()

    def __call__(self, stream: bytes) -> Iterator[bytes]:
        for message in self._call.run(stream, self):
            if _state(self._generators) != self._states:
                raise RuntimeError(SAME_DRAWS)
            yield message

    def changed_seeds(self) -> list[int]:
        """Since the last call. Only the client can tell whether another share has changed the same."""
        before, self._seed_states = self._seed_states, list(map(_state, self._seeds))
        return [number for number, state in enumerate(before) if state != self._seed_states[number]]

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
        for share in (task.share(int(line)) for line in stream.split()):
            for number, item in share:
                try:
                    result = self.function(item)
                    # Once for a share, since there may be as many seeds as items.
                    seeds = task.changed_seeds() if number == share[-1][0] else []
                    yield _results.dump((number, result, seeds), task.classes)
                except Exception as error:
                    note = f"That was item {number}: {item!r:.99}"
                    setattr(error, "__notes__", [*getattr(error, "__notes__", []), note])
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
        table = table.select(self.schema.names)
        fitted = table.cast(self.schema)
        for field, column in zip(self.schema, table.columns):
            if any(_changes(pa, chunk, field.type) for chunk in column.chunks):
                raise ValueError(f"Column {field.name} has a value of {column.type} that {field.type} can't hold.")
        return fitted


def _changes(pa: Any, given: Any, wanted: Any) -> bool:
    """Whether a cast that Arrow allows would do more than round a float."""
    kinds = pa.types
    if given.type == wanted or given.null_count == len(given):
        return False
    if kinds.is_dictionary(given.type):
        return _changes(pa, given.dictionary_decode(), wanted)
    if kinds.is_struct(given.type):
        types_by_name = {field.name: field.type for field in wanted}
        return any(field.name not in types_by_name or _changes(pa, part, types_by_name[field.name])
                   for field, part in zip(given.type, given.flatten()))
    if given.type.num_fields:
        return _changes(pa, elements(given), wanted.field(0).type)
    is_number = kinds.is_integer(given.type) or kinds.is_floating(given.type)
    # Arrow would choose a unit and an epoch, or drop the date.
    if ((is_number and kinds.is_temporal(wanted)) or (kinds.is_temporal(given.type) and kinds.is_integer(wanted))
            or (kinds.is_timestamp(given.type) and kinds.is_time(wanted))):
        return True
    made = given.cast(wanted)
    if kinds.is_floating(given.type) and kinds.is_floating(wanted):
        is_infinite = importlib.import_module("pyarrow.compute").is_inf
        return bool(is_infinite(made) != is_infinite(given))
    if kinds.is_timestamp(given.type) and kinds.is_date(wanted):
        return any(given.cast(pa.time64("ns")).cast(pa.int64()).unique().to_pylist())
    if kinds.is_floating(given.type) and kinds.is_decimal(wanted) and wanted.scale == 0:
        return bool(importlib.import_module("pyarrow.compute").floor(given) != given)
    return bool(is_number and kinds.is_boolean(wanted) and made.cast(given.type) != given)


def elements(lists: Any) -> Any:
    """Those of an array of lists or maps."""
    pa = sys.modules["pyarrow"]
    return (lists.cast(pa.list_(lists.type.field(0))) if pa.types.is_map(lists.type) else lists).flatten()
