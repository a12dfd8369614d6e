"""Python's values as the gateway's parameters, each with a type that holds it exactly."""

import datetime
import decimal
import numbers
import sys
import uuid
from collections.abc import Mapping, Sequence
from typing import Any, Union

from ._errors import DataError, ProgrammingError

Parameters = Union[Mapping[str, object], Sequence[object], None]


def encode(parameters: Parameters) -> object:
    if isinstance(parameters, Mapping):
        return {name: _value(value) for name, value in parameters.items()}
    if isinstance(parameters, (str, bytes, set, frozenset)):
        raise ProgrammingError("Give parameters as a list, for ?, or as a dict, for $name.")
    return [] if parameters is None else [_value(value) for value in parameters]


def _value(value: Any) -> object:
    pandas = sys.modules.get("pandas")
    if value is None or (pandas and (value is pandas.NA or value is pandas.NaT)):
        return None
    if isinstance(value, (bool, str)):
        return value
    if hasattr(value, "dtype"):
        return _of_array(value)
    if isinstance(value, numbers.Integral):
        return int(value) if int(value).bit_length() < 64 else _typed("HUGEINT", value)
    if isinstance(value, float):
        return _typed("DOUBLE", value)
    if isinstance(value, decimal.Decimal):
        return _typed("DECIMAL", f"{value:f}")
    if isinstance(value, (datetime.date, datetime.time, datetime.timedelta)):
        return _of_time(value)
    if isinstance(value, (bytes, bytearray, memoryview)):
        return _typed("BLOB", "".join(f"\\x{byte:02x}" for byte in bytes(value)))
    if isinstance(value, uuid.UUID):
        return _typed("UUID", value)
    if isinstance(value, (list, tuple, set, frozenset, range)):
        return [_value(each) for each in value]
    raise ProgrammingError(f"A parameter can't be a {type(value).__name__}.")


def _of_array(value: Any) -> object:
    """An array, a series, or one of numpy's scalars."""
    if value.shape:
        return [_value(each) for each in value]
    if getattr(value, "mask", False):
        return None
    if value.dtype.kind in "Mm":
        # In nanoseconds, item() would give a whole number.
        micros = value.astype(f"{value.dtype.kind}8[us]")
        if micros.item() is not None and micros != value:
            raise _too_fine(value)
        value = micros
    return _value(value.item())


def _of_time(value: object) -> object:
    if getattr(value, "nanosecond", 0) or getattr(value, "nanoseconds", 0):
        raise _too_fine(value)
    if isinstance(value, datetime.timedelta):
        days, rest = divmod(abs(value), datetime.timedelta(days=1))
        sign = "-" if value.days < 0 else ""
        return _typed("INTERVAL", f"{sign}{days} days {sign}{rest // datetime.timedelta.resolution} microseconds")
    if isinstance(value, datetime.datetime):
        if value.utcoffset() is None:
            return _typed("TIMESTAMP", value)
        return _typed("TIMESTAMPTZ", value.astimezone(datetime.timezone.utc))
    if isinstance(value, datetime.time):
        if value.tzinfo:
            raise ProgrammingError("A time of day can't have a time zone. Give a datetime.")
        return _typed("TIME", value)
    return _typed("DATE", value)


def _too_fine(value: object) -> DataError:
    return DataError(f"SQL's times have microseconds, so round {value} first.")


def _typed(sql_type: str, value: object) -> object:
    return {"type": sql_type, "value": str(value)}
