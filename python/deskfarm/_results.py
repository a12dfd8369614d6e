"""A function's results, on their way back.

A plain pickle would let any PC run code on the analyst's, with the analyst's credentials. So these hold only data:
arrays and frames go in formats that have no code, and the user's own classes by their numbers.
"""

import base64
import collections
import dataclasses
import functools
import io
import pickle
import sys
import types
import zoneinfo
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Any

from . import _pandas_results

_ALLOWED = {
    "builtins": "bool int float complex str bytes bytearray list tuple dict set frozenset range slice",
    "collections": "Counter OrderedDict defaultdict deque",
    "datetime": "date datetime time timedelta timezone",
    "dateutil._common": "weekday",
    "decimal": "Decimal",
    "fractions": "Fraction",
    "types": "SimpleNamespace",
    "uuid": "UUID",
    __name__: "Failure _own_class _array _scalar _table _polars_frame _zone _matrix _records",
    _pandas_results.__name__: _pandas_results.BUILDERS,
}


# Of a stored run. An item has a row for each piece of its result.
COLUMNS = ["BIGINT,0,0,item", "BIGINT,0,0,items", "INTEGER,0,0,pieces_left", "VARCHAR,0,0,result"]
_PIECE_BYTES = 48_000

# Gives one of the user's own classes by its number, its module, its name, and the fields of a named tuple.
FindClass = Callable[[int, str, str, tuple[str, ...] | None], type]


@dataclasses.dataclass(frozen=True)
class Failure:
    """With errors="keep", the result of an item that raised an exception."""

    index: int
    type: str
    message: str
    traceback: str = dataclasses.field(repr=False, compare=False)


def as_rows(number: int, items: int, message: bytes) -> bytes:
    starts = range(0, len(message), _PIECE_BYTES)
    return b"".join(b"%d,%d,%d,%s\n" % (number, items, len(starts) - 1 - place,
                                        base64.b64encode(message[start:start + _PIECE_BYTES]))
                    for place, start in enumerate(starts))


def from_rows(rows: Iterable[tuple[int, int, str]]) -> Iterator[bytes]:
    """The messages of rows in any order, each with an item, the pieces that are left of it and one piece."""
    begun: dict[int, dict[int, bytes]] = collections.defaultdict(dict)
    for item, left, piece in rows:
        begun[item][left] = base64.b64decode(piece)
    for item in sorted(begun):
        yield b"".join(piece for _, piece in sorted(begun.pop(item).items(), reverse=True))


@functools.cache
def stand_in(module: str, name: str, fields: tuple[str, ...] | None) -> type:
    """For a class that the reader of stored results doesn't have."""
    short = name.rpartition(".")[2]
    return type(short, (types.SimpleNamespace,), {}) if fields is None else collections.namedtuple(short, fields)


def dump(value: object, classes: Sequence[type]) -> bytes:
    file = io.BytesIO()
    _Pickler(file, classes).dump(value)
    return file.getvalue()


def load(content: bytes, classes: Sequence[type] | FindClass) -> Any:
    if callable(classes):
        return _Unpickler(io.BytesIO(content), classes).load()
    listed = classes
    return _Unpickler(io.BytesIO(content), lambda number, *_: listed[number]).load()


class _Pickler(pickle.Pickler):
    def __init__(self, file: io.BytesIO, classes: Sequence[type]) -> None:
        super().__init__(file, protocol=5)
        self._classes = classes

    def reducer_override(self, value: Any) -> Any:
        if isinstance(value, type) and value in self._classes:
            fields = getattr(value, "_fields", None) if issubclass(value, tuple) else None
            return _own_class, (self._classes.index(value), value.__module__, value.__qualname__, fields)
        if isinstance(value, (type, types.FunctionType, types.BuiltinFunctionType)):
            _check(value.__module__, value.__qualname__)
        elif _is(value, "numpy", "matrix"):
            return _matrix, (value.A,)
        elif _is(value, "numpy", "recarray"):
            return _records, (_array_bytes(value),)
        elif _is(value, "numpy", "ndarray") and not _is(value, "numpy.ma", "MaskedArray"):
            if value.dtype == object:
                return _pandas_results.cells, (list(value.flat), value.shape)
            return _array, (_array_bytes(value),)
        elif _is(value, "numpy", "generic"):
            return _scalar, (sys.modules["numpy"].asarray(value),)
        elif _is(value, "pyarrow", "Table"):
            return _table, (_table_bytes(value),)
        elif _is(value, "polars", "DataFrame"):
            return _polars_frame, (value.to_arrow(),)
        elif isinstance(value, zoneinfo.ZoneInfo):
            return _zone, (value.key,)
        elif "pandas" in sys.modules:
            return _pandas_results.reduce(value)
        return NotImplemented


class _Unpickler(pickle.Unpickler):
    def __init__(self, file: io.BytesIO, own_class: FindClass) -> None:
        super().__init__(file)
        self._own_class = own_class

    def find_class(self, module: str, name: str) -> Any:
        _check(module, name)
        found = super().find_class(module, name)
        return self._own_class if found is _own_class else found


def _check(module: str, name: str) -> None:
    if name not in _ALLOWED.get(module, "").split():
        raise pickle.PickleError(
            f"A result can't hold a {module}.{name}. Return plain values, arrays, frames or your own classes."
            " If you trust every PC with your account, return pickle.dumps(it).")


def _is(value: object, module: str, name: str) -> bool:
    return module in sys.modules and isinstance(value, getattr(sys.modules[module], name))


def _own_class(*_: object) -> type:
    raise NotImplementedError("the unpickler puts its own in this function's place")


def _array_bytes(array: Any) -> bytes:
    file = io.BytesIO()
    sys.modules["numpy"].save(file, array, allow_pickle=False)
    return file.getvalue()


def _array(content: bytes) -> Any:
    import numpy  # type: ignore[import]
    return numpy.lib.format.read_array(io.BytesIO(content), allow_pickle=False)


def _scalar(array: Any) -> Any:
    return array[()]


def _table_bytes(table: Any) -> bytes:
    file = io.BytesIO()
    with sys.modules["pyarrow"].ipc.new_stream(file, table.schema) as writer:
        writer.write_table(table)
    return file.getvalue()


def _table(content: bytes) -> Any:
    import pyarrow as pa  # type: ignore[import]
    table = pa.ipc.open_stream(pa.py_buffer(content)).read_all()
    table.validate(full=True)
    return table


def _matrix(array: Any) -> Any:
    return array.view(sys.modules["numpy"].matrix)


def _records(content: bytes) -> Any:
    return _array(content).view(sys.modules["numpy"].recarray)


def _zone(key: str) -> zoneinfo.ZoneInfo:
    return zoneinfo.ZoneInfo(key)


def _polars_frame(table: Any) -> Any:
    import polars  # type: ignore[import]
    return polars.from_arrow(table)
