"""Takes pandas' objects apart into data, and builds them again.

Only columns of one type go through Arrow, which would force labels and mixed values into one.
"""

import importlib
from contextlib import suppress
from dataclasses import dataclass
from typing import Any

BUILDERS = ("cells _frame _series _of_class _index _regular _offset _levels _categories _objects _from_arrow _in_arrow"
            " _calendar _only_value _missing")


@dataclass
class _Values:
    """Those of a series or an index. They become a series with no labels."""

    of: Any


def reduce(value: Any) -> Any:
    pandas = _pandas()
    if isinstance(value, _Values):
        return _reduce_values(value.of)
    if isinstance(value, (pandas.DataFrame, pandas.Series)) and type(value) not in (pandas.DataFrame, pandas.Series):
        return _reduce_subclass(value)
    if isinstance(value, pandas.DataFrame):
        return _frame, (_columns(value), value.index, value.columns, value.attrs)
    if isinstance(value, pandas.Series):
        return _series, (_Values(value), value.index, value.name, value.attrs)
    if isinstance(value, pandas.MultiIndex):
        return _levels, (list(value.levels), list(value.codes), list(value.names))
    if isinstance(value, pandas.RangeIndex):
        return _index, (range(value.start, value.stop, value.step), value.name)
    if isinstance(value, (pandas.DatetimeIndex, pandas.TimedeltaIndex)) and value.freq is not None:
        return _regular, (_Values(value), value.name, value.freq)
    if isinstance(value, pandas.offsets.BaseOffset) and type(value) is getattr(pandas.offsets, type(value).__name__, 0):
        # Its short name, such as "C", leaves out holidays and opening hours.
        return _offset, (type(value).__name__, dict(value.kwds, n=value.n, normalize=value.normalize))
    if isinstance(value, importlib.import_module("numpy").busdaycalendar):
        return _calendar, (value.weekmask, value.holidays)
    if isinstance(value, pandas.Index):
        return _index, (_Values(value), value.name)
    if value is pandas.NA or value is pandas.NaT:
        return _missing, (value is pandas.NaT,)
    if isinstance(value, (pandas.Timestamp, pandas.Timedelta, pandas.Period, pandas.Interval)):
        return _only_value, (_Values(pandas.Series([value])),)
    return NotImplemented


def _reduce_subclass(value: Any) -> Any:
    plain = (_pandas().DataFrame if value.ndim == 2 else _pandas().Series)(value)
    plain.attrs = value.attrs
    of_pandas = vars(plain).keys() | plain._internal_names_set | plain._accessors
    return _of_class, (type(value), plain, {name: each for name, each in vars(value).items() if name not in of_pandas})


def _columns(frame: Any) -> Any:
    """Plain numbers of one type go as one array, since there may be thousands of columns."""
    types = frame.dtypes.unique()
    if len(types) == 1 and isinstance(types[0], importlib.import_module("numpy").dtype) and types[0].kind in "biuf":
        return frame.to_numpy()
    return {place: _Values(column) for place, (_, column) in enumerate(frame.items())}


def _reduce_values(values: Any) -> Any:
    pandas = _pandas()
    if isinstance(values.dtype, pandas.CategoricalDtype):
        return _categories, (values.array.codes, values.dtype.categories, values.dtype.ordered)
    if pandas.api.types.is_object_dtype(values.dtype):
        return _objects, (list(values),)
    import pyarrow as pa  # type: ignore[import]
    if isinstance(values.dtype, getattr(pandas, "ArrowDtype", ())):
        return _in_arrow, (pa.table({"values": pa.array(values.array)}),)
    return _from_arrow, (pa.Table.from_pandas(pandas.DataFrame({"values": values.array}, dtype=values.dtype)),)


def _pandas() -> Any:
    return importlib.import_module("pandas")


def _frame(columns: Any, index: Any, labels: Any, attrs: dict[Any, Any]) -> Any:
    frame = _pandas().DataFrame(columns, index=range(len(index)))
    frame.index, frame.columns, frame.attrs = index, labels, attrs
    return frame


def _series(series: Any, index: Any, name: object, attrs: dict[Any, Any]) -> Any:
    series.index, series.name, series.attrs = index, name, attrs
    return series


def _of_class(kind: Any, plain: Any, attributes: dict[str, object]) -> Any:
    """As with any pickle, the class's own constructor isn't called."""
    kind = subclass(kind, type(plain))
    made = kind.__new__(kind)
    type(plain).__init__(made, plain)
    made.attrs = plain.attrs
    vars(made).update(attributes)
    return made


def subclass(kind: type, base: type) -> Any:
    """A stand-in for one of the user's classes has only its name."""
    return kind if issubclass(kind, base) else type(kind.__name__, (base,), {})


def _index(values: Any, name: object) -> Any:
    index = _pandas().Index(values, dtype=getattr(values, "dtype", None), tupleize_cols=False)
    index.name = name
    return index


def _regular(values: Any, name: object, frequency: Any) -> Any:
    index = _index(values, name)
    # pandas refuses a frequency that the values no longer have, as after a change of the clocks.
    with suppress(ValueError):
        index.freq = frequency
    return index


def _offset(name: str, settings: dict[str, object]) -> Any:
    offsets = _pandas().offsets
    kind = getattr(offsets, name)
    if not issubclass(kind, offsets.BaseOffset):
        raise TypeError(f"{name} is no frequency")
    return kind(**settings)


def _calendar(weekmask: Any, holidays: Any) -> Any:
    return importlib.import_module("numpy").busdaycalendar(weekmask, holidays)


def _levels(levels: list[Any], codes: list[Any], names: list[object]) -> Any:
    return _pandas().MultiIndex(levels, codes, names=names)


def _categories(codes: Any, categories: Any, ordered: bool) -> Any:
    return _pandas().Series(_pandas().Categorical.from_codes(codes, categories, ordered))


def cells(values: list[object], shape: tuple[int, ...]) -> Any:
    """An array of just these objects, even if they are lists. It needs no pandas."""
    return importlib.import_module("numpy").fromiter(values, object, len(values)).reshape(shape)


def _objects(values: list[object]) -> Any:
    return _pandas().Series(cells(values, (len(values),)), dtype=object)


def _from_arrow(table: Any) -> Any:
    return table.to_pandas()["values"]


def _in_arrow(table: Any) -> Any:
    return _pandas().Series(_pandas().arrays.ArrowExtensionArray(table["values"]))


def _only_value(series: Any) -> Any:
    return series.iloc[0]


def _missing(time: bool) -> Any:
    return _pandas().NaT if time else _pandas().NA
