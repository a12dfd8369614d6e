"""What a task does on a PC. _functions lists the modules that are shipped with it."""

import decimal
import errno
import functools
import importlib
import io
import pickle
import sys
import traceback
import types
from array import array
from collections.abc import Callable, Iterator
from itertools import accumulate
from random import Random
from typing import Any

from . import _results, _stored_rows

CLOUDPICKLE = "cloudpickle.cloudpickle"
# Whether the worker wants rows of CSV. The function then finds no arguments.
_STORED = sys.argv[1:] == ["store"]
RANDOM_MODULES = ["random", "numpy.random"]
SAME_DRAWS = ("The function drew from a random generator that was made outside it, so every item"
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


def trace(error: BaseException) -> str:
    lines = traceback.format_exception(error)
    return "".join(line for line in lines if not line.startswith('  File "<deskfarm')).strip()


class _Unpickler(pickle.Unpickler):
    def find_class(self, module: str, name: str) -> Any:
        return super().find_class(shipped_name(module), name)


class _ItemUnpickler(_Unpickler):
    def __init__(self, item: bytes, common: list[object]) -> None:
        super().__init__(io.BytesIO(item))
        self._common = common

    def persistent_load(self, number: int) -> object:
        return self._common[number]


def _state(random: Any) -> object:
    """Of a generator or a seed, to compare with another of this process. There may be one for each item."""
    if hasattr(random, "n_children_spawned"):
        return random.n_children_spawned
    if isinstance(random, Random):
        return Random.getstate(random)
    bits = getattr(random, "bit_generator", None) or getattr(random, "_bit_generator", random)
    return pickle.dumps((bits.state, getattr(bits._seed_seq, "n_children_spawned", 0)))


class ItemTable:
    """All the items' pickles in one piece, so that a fork touches only its own."""

    def __init__(self, content: bytes) -> None:
        self._shares, self._ends, self._pickles = pickle.loads(content)

    @staticmethod
    def pack(pickles: list[bytes], shares: int) -> bytes:
        return pickle.dumps((shares, array("q", accumulate(map(len, pickles), initial=0)), b"".join(pickles)))

    def numbers(self, share: int) -> range:
        items = len(self._ends) - 1
        return range(items * share // self._shares, items * (share + 1) // self._shares)

    def pickled(self, number: int) -> bytes:
        return bytes(self._pickles[self._ends[number]:self._ends[number + 1]])


class Task:
    """The function, as it was when it was shipped. It gives messages for the client, or rows to store."""

    def __init__(self, call: bytes) -> None:
        # Or it would get an earlier copy's classes, with whatever has been set on them.
        sys.modules[shipped_name(CLOUDPICKLE)]._DYNAMIC_CLASS_TRACKER_BY_ID.clear()
        unpickler = _Unpickler(io.BytesIO(call))
        self._call, self._common, variables_of_items, rounding = unpickler.load()
        decimal.setcontext(rounding)
        for holder, variables in variables_of_items.items():
            set_variables(holder, variables)
        self._classes, self._generators, self._seeds = unpickler.load()
        self._seed_states = list(map(_state, self._seeds))
        self._states = list(map(_state, self._generators))
        self.failed_item = ""

    def shipped_randomness(self) -> list[object]:
        return [*self._generators, *self._seeds]

    def run_item(self, number: int, pickled: bytes) -> Iterator[bytes]:
        item = _ItemUnpickler(pickled, self._common).load()
        try:
            result = self._call.result(number, item)
            self._check_draws()
            # Only the client can tell whether another item has changed the same.
            seeds = [place for place, seed in enumerate(self._seeds) if _state(seed) != self._seed_states[place]]
            message = _results.dump((number, result, seeds), self._classes)
        except BaseException:
            self.failed_item = f"\nThat was item {number}: {item!r:.99}"
            raise
        yield _results.as_rows(number, self._call.count, message) if _STORED else message

    def run_batches(self, stream: bytes) -> Iterator[bytes]:
        for message in self._call.run(stream):
            self._check_draws()
            yield message

    def _check_draws(self) -> None:
        if list(map(_state, self._generators)) != self._states:
            raise RuntimeError(SAME_DRAWS)


class Call:
    def __init__(self, function: Callable[[Any], Any]) -> None:
        self.function = function


class ItemCall(Call):
    def __init__(self, function: Callable[[Any], Any], count: int, keeps_errors: bool) -> None:
        super().__init__(function)
        self.count = count
        self.keeps_errors = keeps_errors

    def result(self, number: int, item: object) -> object:
        try:
            return self.function(item)
        except Exception as error:
            # Another PC might do better, so these are no item's result.
            of_this_pc = isinstance(error, (ImportError, MemoryError)) or getattr(error, "errno", 0) == errno.ENOSPC
            if of_this_pc or not self.keeps_errors:
                raise
            return _results.Failure(number, type(error).__name__, str(error), trace(error))


class BatchCall(Call):
    def __init__(self, function: Callable[[Any], Any], schema: Any) -> None:
        super().__init__(function)
        self.schema = schema

    def run(self, stream: bytes) -> Iterator[bytes]:
        import pyarrow as pa  # type: ignore[import]
        for batch in pa.ipc.open_stream(stream):
            made = self.function(batch)
            if made is not None:
                for each in self._conform(pa, made).to_batches():
                    yield _stored_rows.as_csv(each) if _STORED else each.serialize().to_pybytes()

    def _conform(self, pa: Any, made: Any) -> Any:
        table = as_table(made)
        if sorted(table.column_names) != sorted(self.schema.names):
            raise ValueError(f"The function gave the columns {table.column_names}, not {self.schema.names}.")
        table = table.select(self.schema.names)
        fitted = table.cast(self.schema)
        for field, column in zip(self.schema, table.columns):
            if any(_changes(pa, chunk, field.type) for chunk in column.chunks):
                raise ValueError(f"Column {field.name} has a value of {column.type} that {field.type} can't hold.")
        return fitted


def as_table(frame: Any, *, unnamed_labels: bool = False) -> Any:
    """An index of pandas becomes columns if it has a name; or, on request, if it is more than the rows' numbers."""
    pa, pandas = importlib.import_module("pyarrow"), sys.modules.get("pandas")
    if not (pandas and isinstance(frame, pandas.DataFrame)):
        return pa.table(frame)
    index = frame.index
    named = any(name is not None for name in index.names)
    labels = unnamed_labels and index.inferred_type not in ("integer", "empty")
    return pa.Table.from_pandas(frame, preserve_index=named or labels)


def is_period(arrow_type: Any) -> bool:
    return bool(getattr(arrow_type, "extension_name", "") == "pandas.period")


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
    # These would become counts of some unit, or the digits of those.
    if is_period(given.type) or (kinds.is_duration(given.type) and not kinds.is_temporal(wanted)):
        return True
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
