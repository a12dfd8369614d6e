"""Arrow's rows as those of a stored table: the columns' types, and the CSV that reads back as the same values."""

import importlib
import io
from typing import Any

_KINDS = {
    "bool": "BOOLEAN", "int8": "TINYINT", "int16": "SMALLINT", "int32": "INTEGER", "int64": "BIGINT",
    "uint8": "UTINYINT", "uint16": "USMALLINT", "uint32": "UINTEGER", "uint64": "UBIGINT",
    "float": "FLOAT", "double": "DOUBLE", "decimal128": "DECIMAL", "date32": "DATE", "time32": "TIME", "time64": "TIME",
    "timestamp": "TIMESTAMP", "string": "VARCHAR", "large_string": "VARCHAR", "string_view": "VARCHAR",
    "binary": "BLOB", "large_binary": "BLOB",
}

_MICROS_PER_DAY = 86_400_000_000
# The years 1 to 9999, from 1970.
_DAYS = range(-719_162, 2_932_897)
_MICROS = range(_DAYS.start * _MICROS_PER_DAY, _DAYS.stop * _MICROS_PER_DAY)


def column(field: Any) -> str:
    """As the gateway takes it."""
    kind = _kind(field.type)
    if kind is None:
        raise ValueError(f"A stored table can't hold the {field.type} in column {field.name}. Make it text.")
    digits = f"{field.type.precision},{field.type.scale}" if kind == "DECIMAL" else "0,0"
    return f"{kind},{digits},{field.name}"


def as_csv(batch: Any) -> bytes:
    pa, csv = map(importlib.import_module, ["pyarrow", "pyarrow.csv"])
    file = io.BytesIO()
    plain = pa.table([_plain(pa, values) for values in batch.columns], batch.schema.names)
    csv.write_csv(plain, file, csv.WriteOptions(include_header=False))
    return file.getvalue()


def _kind(arrow: Any) -> str | None:
    return "TIMESTAMPTZ" if getattr(arrow, "tz", None) else _KINDS.get(str(arrow).split("[")[0].split("(")[0])


def _plain(pa: Any, values: Any) -> Any:
    """A cast that would drop nanoseconds fails."""
    match _kind(values.type):
        case "DATE":
            return _spelled(pa, values, _DAYS)
        case "TIME":
            return _spelled(pa, values.cast(pa.time64("us")), range(_MICROS_PER_DAY))
        case "TIMESTAMP":
            return _spelled(pa, values.cast(pa.timestamp("us")), _MICROS)
        case "TIMESTAMPTZ":
            return _spelled(pa, values.cast(pa.timestamp("us", "UTC")).view(pa.timestamp("us")), _MICROS, "+00")
        case "DECIMAL" if values.type.scale > 6:
            # Arrow would give small ones an exponent.
            return pa.array([None if each is None else f"{each:f}" for each in values.to_pylist()], pa.string())
        case "BLOB":
            spelled = [each and "".join(f"\\x{byte:02X}" for byte in each) for each in values.to_pylist()]
            return pa.array(spelled, pa.string())
        case "VARCHAR":
            return values.cast(pa.large_string())
    return values


def _spelled(pa: Any, times: Any, usual: range, zone: str = "") -> Any:
    """Outside the usual ones, Arrow would write a complaint in a value's place, or what reads as another value."""
    compute = importlib.import_module("pyarrow.compute")
    numbers = times.view(f"int{times.type.bit_width}")
    texts = compute.binary_join_element_wise(times.cast(pa.string()), zone, "")
    largest = 2 ** (times.type.bit_width - 1) - 1
    special = {largest: "infinity", -largest: "-infinity"}
    if pa.types.is_time(times.type):
        special = {_MICROS_PER_DAY: "24:00:00"}
    is_odd = compute.or_(compute.less(numbers, usual.start), compute.greater_equal(numbers, usual.stop))
    for number in numbers.filter(is_odd).unique().to_pylist():
        if number not in special:
            raise ValueError(f"A stored table can't take a function's {times.type} outside the years 1 to 9999.")
        texts = compute.if_else(compute.equal(numbers, number), special[number], texts)
    return texts
