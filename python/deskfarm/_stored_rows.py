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
        case "TIME":
            return values.cast(pa.time64("us"))
        case "TIMESTAMP":
            return values.cast(pa.timestamp("us"))
        case "TIMESTAMPTZ":
            utc = values.cast(pa.timestamp("us", "UTC")).cast(pa.int64()).cast(pa.timestamp("us")).cast(pa.string())
            return importlib.import_module("pyarrow.compute").binary_join_element_wise(utc, "+00", "")
        case "DECIMAL" if values.type.scale > 6:
            # Arrow would give small ones an exponent.
            return pa.array([None if each is None else f"{each:f}" for each in values.to_pylist()], pa.string())
        case "BLOB":
            spelled = [each and "".join(f"\\x{byte:02X}" for byte in each) for each in values.to_pylist()]
            return pa.array(spelled, pa.string())
        case "VARCHAR":
            return values.cast(pa.large_string())
    return values
