"""A function's results, on their way back.

A plain pickle would let any PC run code on the analyst's, with the analyst's credentials. So these hold only data:
arrays and frames go in formats that have no code, and the user's own classes by their numbers.
"""

import io
import pickle
import sys
import types
import zoneinfo
from collections.abc import Sequence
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
    __name__: "_own_class _array _scalar _table _polars_frame _zone _matrix _records",
    _pandas_results.__name__: _pandas_results.BUILDERS,
}


def dump(value: object, classes: Sequence[type]) -> bytes:
    file = io.BytesIO()
    _Pickler(file, classes).dump(value)
    return file.getvalue()


def load(content: bytes, classes: Sequence[type]) -> Any:
    return _Unpickler(io.BytesIO(content), classes).load()


class _Pickler(pickle.Pickler):
    def __init__(self, file: io.BytesIO, classes: Sequence[type]) -> None:
        super().__init__(file, protocol=5)
        self._classes = classes

    def reducer_override(self, value: Any) -> Any:
        if isinstance(value, type) and value in self._classes:
            return _own_class, (self._classes.index(value),)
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
    def __init__(self, file: io.BytesIO, classes: Sequence[type]) -> None:
        super().__init__(file)
        self._classes = classes

    def find_class(self, module: str, name: str) -> Any:
        _check(module, name)
        found = super().find_class(module, name)
        return self._classes.__getitem__ if found is _own_class else found


def _check(module: str, name: str) -> None:
    if name not in _ALLOWED.get(module, "").split():
        raise pickle.PickleError(
            f"A result can't hold a {module}.{name}. Return plain values, arrays, frames or your own classes."
            " If you trust every PC with your account, return pickle.dumps(it).")


def _is(value: object, module: str, name: str) -> bool:
    return module in sys.modules and isinstance(value, getattr(sys.modules[module], name))


def _own_class(number: int) -> type:
    raise NotImplementedError("the unpickler puts its own list in this function's place")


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
