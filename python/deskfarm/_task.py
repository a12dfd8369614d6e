"""What a task does on a PC. _functions lists the modules that are shipped with it."""

import decimal
import errno
import importlib
import io
import pickle
import sys
import traceback
import uuid
from array import array
from collections.abc import Callable, Iterator
from itertools import accumulate
from random import Random
from typing import Any

from . import _rebuilding, _results, _stored_rows, _tables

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
            vars(holder).update(variables)
        while unpickler.load():
            pass  # What the code reaches only as it runs.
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
            message = _results.dump((number, result, seeds), self._classes, _rebuilding.SOURCES) + self._call.mark
            if _STORED:
                _results.try_loading(message, self._classes)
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
        # It follows each result, to tell it from another call's.
        self.mark = uuid.uuid4().bytes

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
                for each in _tables.conform(made, self.schema).to_batches():
                    yield _stored_rows.as_csv(each) if _STORED else each.serialize().to_pybytes()
