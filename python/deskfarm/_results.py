"""A function's results, on their way back.

A plain pickle would let any PC run code on the analyst's, with the analyst's credentials. So these hold only data:
arrays and frames go in formats that have no code, and the user's own classes by their numbers.
"""

import base64
import collections
import dataclasses
import io
import pickle
import sys
import types
import zoneinfo
from collections.abc import Callable, Container, Iterable, Iterator, Sequence
from typing import Any

from . import _own_objects, _pandas_results
from ._own_objects import Shape

_ALLOWED = {
    "builtins": "bool int float complex str bytes bytearray list tuple dict set frozenset range slice",
    "collections": "Counter OrderedDict defaultdict deque",
    "datetime": "date datetime time timedelta timezone",
    "dateutil._common": "weekday",
    "decimal": "Decimal",
    "fractions": "Fraction",
    "types": "SimpleNamespace",
    "uuid": "UUID",
    __name__: "Failure _own_class _array _scalar _table _polars_frame _zone _matrix _records _own_array",
    _own_objects.__name__: _own_objects.BUILDERS,
    _pandas_results.__name__: _pandas_results.BUILDERS,
}


# Of a stored run. An item has a row for each piece of its result.
COLUMNS = ["BIGINT,0,0,item", "BIGINT,0,0,items", "INTEGER,0,0,pieces_left", "VARCHAR,0,0,result"]
_PIECE_BYTES = 48_000

# Gives one of the user's own classes by its number and its shape. One from a module's source has no number.
FindClass = Callable[[int | None, Shape], type]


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


def dump(value: object, classes: Sequence[type], sources: Container[str] = ()) -> bytes:
    """The classes of the modules in `sources` are the user's own too."""
    file = io.BytesIO()
    _Pickler(file, _OwnClasses(classes, sources)).dump(value)
    return file.getvalue()


def load(content: bytes, find: FindClass) -> Any:
    return _Unpickler(io.BytesIO(content), find).load()


def try_loading(content: bytes, classes: Sequence[type]) -> None:
    """As this process's reader would, and as one that lacks the classes."""
    shapes = []

    def find(number: int | None, shape: Shape) -> type:
        shapes.append(shape)
        return _own_objects.stand_in(shape) if number is None else classes[number]

    try:
        load(content, find)
        if shapes:
            load(content, lambda _, shape: _own_objects.stand_in(shape))
    except Exception as error:
        raise pickle.PickleError("The result would be stored, but could not be read again.") from error


class _OwnClasses:
    def __init__(self, classes: Sequence[type], sources: Container[str]) -> None:
        self.numbers = {id(kind): number for number, kind in enumerate(classes)}
        self._sources = sources

    def __contains__(self, kind: object) -> bool:
        return id(kind) in self.numbers or (isinstance(kind, type) and kind.__module__ in self._sources)


class _Pickler(pickle.Pickler):
    def __init__(self, file: io.BytesIO, own: _OwnClasses) -> None:
        super().__init__(file, protocol=5)
        self._own = own

    def reducer_override(self, value: Any) -> Any:
        if value in self._own:
            return _own_class, (self._own.numbers.get(id(value)), *Shape.of(value))
        if isinstance(value, (type, types.FunctionType, types.BuiltinFunctionType)):
            _check(value.__module__, value.__qualname__)
        elif type(value) in self._own and _is(value, "numpy", "ndarray") and not _is(value, "numpy.ma", "MaskedArray"):
            return _own_array, (type(value), sys.modules["numpy"].asarray(value), getattr(value, "__dict__", {}))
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
        elif "pandas" in sys.modules and (reduced := _pandas_results.reduce(value)) is not NotImplemented:
            return reduced
        elif type(value) in self._own:
            return _own_objects.reduce(value)
        return NotImplemented


class _Unpickler(pickle.Unpickler):
    def __init__(self, file: io.BytesIO, find: FindClass) -> None:
        super().__init__(file)
        self._own_class = lambda number, *shape: find(number, Shape(*shape))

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


def _own_array(kind: type, array: Any, attributes: dict[str, object]) -> Any:
    made = array.view(_pandas_results.subclass(kind, type(array)))
    getattr(made, "__dict__", {}).update(attributes)
    return made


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
