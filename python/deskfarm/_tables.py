"""What a user gives for a table, as Arrow's, with no value changed on the way."""

import datetime
import importlib
import itertools
import sys
from collections.abc import Iterator, Mapping
from typing import Any


def as_table(frame: Any, *, unnamed_labels: bool = False) -> Any:
    """An index of pandas becomes columns if it has a name; or, on request, if it is more than the rows' numbers."""
    pa, pandas = importlib.import_module("pyarrow"), sys.modules.get("pandas")
    if pandas and isinstance(frame, pandas.DataFrame):
        index = frame.index
        named = any(name is not None for name in index.names)
        keeps_index = named or (unnamed_labels and index.inferred_type not in ("integer", "empty"))
        if keeps_index and not named and _fits_only_text(pandas, index):
            index = pandas.Index([None if gap else str(label) for label, gap in zip(index, index.isna())], object)
            frame = frame.set_axis(index)
        table = pa.Table.from_pandas(frame, preserve_index=keeps_index)
        given = [column for _, column in frame.items()] + list(map(index.get_level_values, range(index.nlevels)))
    else:
        table = pa.table(frame)
        given = list(frame.values()) if isinstance(frame, Mapping) else []
        _check_labels([each.index for each in given if pandas and isinstance(each, pandas.Series)])
    for field, column, values in zip(table.schema, table.columns, given):
        # Arrow goes by a column's first object, and cuts the others to fit.
        are_objects = isinstance(values, (list, tuple)) or str(getattr(values, "dtype", "")) in ("object", "category")
        if are_objects and _has_times(pa, field.type) and set(map(type, values)) - {datetime.date, type(None)}:
            for value in _misread(list(values), column.to_pylist()):
                raise ValueError(f"Column {field.name} has {value!r}, which its type {field.type} can't hold."
                                 " Give its values one type, as by pandas.to_datetime.")
    return table


def conform(made: Any, schema: Any) -> Any:
    """A function's rows in the types that were declared for them."""
    pa, table = importlib.import_module("pyarrow"), as_table(made)
    if sorted(table.column_names) != sorted(schema.names):
        raise ValueError(f"The function gave the columns {table.column_names}, not {schema.names}.")
    table = table.select(schema.names)
    fitted = table.cast(schema)
    for field, column in zip(schema, table.columns):
        if any(_changes(pa, chunk, field.type) for chunk in column.chunks):
            raise ValueError(f"Column {field.name} has a value of {column.type} that {field.type} can't hold.")
    return fitted


def is_period(arrow_type: Any) -> bool:
    return bool(getattr(arrow_type, "extension_name", "") == "pandas.period")


def _fits_only_text(pandas: Any, index: Any) -> bool:
    """Whether its labels are intervals, or have a word such as "Total" among others."""
    kinds = set(map(type, index)) if index.dtype.kind == "O" else set()
    return pandas.Interval in kinds or (str in kinds and index.inferred_type in ("mixed", "mixed-integer"))


def _check_labels(indexes: list[Any]) -> None:
    """Arrow joins series by position, and pandas by label. One that only counts its rows may go with a selection."""
    unlike = indexes[:1] + [each for each in indexes if not each.equals(indexes[0])]
    for one, other in itertools.combinations(unlike, 2):
        counts = any(each.equals(sys.modules["pandas"].RangeIndex(len(each))) for each in (one, other))
        if not one.equals(other) and (not counts or set(one) == set(other)):
            raise ValueError("The columns are series whose labels differ. Make a DataFrame of them to join them by"
                             " label, or take their values to join them by position.")


def _has_times(pa: Any, kind: Any) -> bool:
    parts = [kind.value_type] if pa.types.is_dictionary(kind) else [kind.field(n).type for n in range(kind.num_fields)]
    return pa.types.is_temporal(kind) or any(_has_times(pa, part) for part in parts)


def _misread(given: Any, read: Any) -> Iterator[object]:
    """The given values that Arrow now has otherwise. It may have put a time in another zone, or made a gap NULL."""
    if hasattr(given, "as_py") or (hasattr(given, "dtype") and given.dtype != object):
        return
    if isinstance(read, list):
        for parts in zip(given, read):
            yield from _misread(*parts)
    elif isinstance(read, dict):
        for name in given:
            yield from _misread(given[name], read.get(name))
    elif isinstance(read, (datetime.date, datetime.time, datetime.timedelta)) and _moment(given) != _moment(read):
        yield given


def _moment(value: Any) -> object:
    if isinstance(value, datetime.datetime):
        return value if value.utcoffset() is None else value.astimezone(datetime.timezone.utc)
    return datetime.datetime.combine(value, datetime.time()) if isinstance(value, datetime.date) else value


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
    if kinds.is_temporal(given.type) and not kinds.is_temporal(wanted):
        return any(str(text).startswith("<value out of range") for text in made.unique().to_pylist())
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
