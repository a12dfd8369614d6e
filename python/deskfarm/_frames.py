"""Arrow's columns in the types of pandas, polars and plain Python, where their own conversions would lose something."""

from typing import Any

import pyarrow as pa  # type: ignore[import]

from ._errors import DataError
from ._tables import elements

_MICROS_PER_DAY = 86_400_000_000


def sql_type(field: Any) -> str:
    return str((field.metadata or {}).get(b"sql_type", b"").decode())


def to_pandas(table: Any) -> Any:
    import pandas  # type: ignore[import]
    columns = {place: _series(pandas, field, table.column(place)) for place, field in enumerate(table.schema)}
    frame = pandas.DataFrame(columns, copy=False)
    frame.columns = table.column_names
    return frame


def to_polars(table: Any) -> Any:
    import polars  # type: ignore[import]
    columns = []
    for field, column in zip(table.schema, table.columns):
        series = polars.from_arrow(_with_plain_times(field, column), rechunk=False).alias(field.name)
        columns.append(series.to_physical() if sql_type(field) == "HUGEINT" else series)
    return polars.DataFrame(columns)


def to_values(field: Any, column: Any) -> list[Any]:
    if sql_type(field) == "HUGEINT":
        return [None if value is None else int(value) for value in _narrowed(column).to_pylist()]
    try:
        values: list[Any] = _with_plain_times(field, column).to_pylist()
    except OverflowError as error:
        raise _inexact(field, "a date outside the years 1 to 9999") from error
    return values


def _series(pandas: Any, field: Any, column: Any) -> Any:
    if sql_type(field) == "HUGEINT":
        column = _narrowed(column)
    kind = column.type
    if column.null_count and (pa.types.is_integer(kind) or pa.types.is_boolean(kind)):
        # Otherwise whole numbers become floats.
        name = "boolean" if pa.types.is_boolean(kind) else str(kind).replace("u", "U").replace("i", "I")
        return column.to_pandas(types_mapper=lambda _: pandas.api.types.pandas_dtype(name))
    if pa.types.is_date(kind):
        # For its refusal of dates that Python can't hold.
        to_values(field, column.unique())
    if pa.types.is_nested(kind) or (pa.types.is_decimal(kind) and sql_type(field) == "HUGEINT"):
        return pandas.Series(to_values(field, column), dtype=object)
    return _with_plain_times(field, column).to_pandas()


def _narrowed(column: Any) -> Any:
    """A sum of whole numbers has 128 bits, and seldom needs them."""
    try:
        return column.cast(pa.int64())
    except pa.ArrowInvalid:
        return column


def _with_plain_times(field: Any, column: Any) -> Any:
    """With durations in place of intervals, at any depth."""
    for chunk in getattr(column, "chunks", [column]):
        _check_times(field, chunk)
    plain = _without_intervals(column.type)
    return column if plain == column.type else pa.array(_as_durations(field, column.to_pylist()), plain)


def _check_times(field: Any, values: Any) -> None:
    kind = values.type
    if kind.num_fields:
        for part in values.flatten() if pa.types.is_struct(kind) else [elements(values)]:
            _check_times(field, part)
    elif kind == pa.time64("us") and _has(values.view(pa.int64()), _MICROS_PER_DAY):
        raise _inexact(field, "the time 24:00")
    elif pa.types.is_timestamp(kind) or pa.types.is_date(kind):
        largest = 2 ** (kind.bit_width - 1) - 1
        if _has(values.view(f"int{kind.bit_width}"), largest, -largest):
            raise _inexact(field, "an infinite date")


def _has(numbers: Any, *wanted: int) -> bool:
    return any(numbers.index(number).as_py() >= 0 for number in wanted)


def _without_intervals(kind: Any) -> Any:
    if pa.types.is_map(kind):
        return pa.map_(_without_intervals(kind.key_type), _without_intervals(kind.item_type))
    parts = [part.with_type(_without_intervals(part.type)) for part in map(kind.field, range(kind.num_fields))]
    if pa.types.is_struct(kind):
        return pa.struct(parts)
    if parts:
        return kind if parts[0] == kind.field(0) else pa.list_(parts[0])
    return pa.duration("us") if kind == pa.month_day_nano_interval() else kind


def _as_durations(field: Any, value: Any) -> Any:
    if isinstance(value, pa.MonthDayNano):
        if value.months:
            raise _inexact(field, "an interval of months")
        return value.days * _MICROS_PER_DAY + value.nanoseconds // 1000
    if isinstance(value, dict):
        return {name: _as_durations(field, part) for name, part in value.items()}
    if isinstance(value, (list, tuple)):
        return type(value)(_as_durations(field, part) for part in value)
    return value


def _inexact(field: Any, what: str) -> DataError:
    return DataError(f"Column {field.name} has {what}, which Python can't hold. Cast it to text, or use to_arrow().")
