"""The cursor and the types of DB-API 2.0."""

import datetime
import itertools
from collections.abc import Callable, Generator, Iterator
from typing import Any

from . import _frames
from ._changes import Change
from ._errors import InterfaceError, NotSupportedError
from ._parameters import Parameters
from ._query import Query

Row = tuple[Any, ...]


class _Types:
    """Equal to the code of each of some types."""

    def __init__(self, names: str) -> None:
        self._names = names.split()

    def __eq__(self, code: object) -> bool:
        return isinstance(code, str) and code.split("(")[0] in self._names


STRING = _Types("VARCHAR")
BINARY = _Types("BLOB")
NUMBER = _Types("TINYINT SMALLINT INTEGER BIGINT INT128 UINT64 FLOAT4 DOUBLE DECIMAL")
DATETIME = _Types("DATE TIME TIMESTAMP TIMESTAMPTZ INTERVAL")
ROWID = _Types("")

Binary = bytes
Date = datetime.date
Time = datetime.time
Timestamp = datetime.datetime
DateFromTicks = datetime.date.fromtimestamp
TimestampFromTicks = datetime.datetime.fromtimestamp

# polars chooses a column's type by its code, and would misread DuckDB's names for these.
_CODES = {"HUGEINT": "INT128", "UTINYINT": "SMALLINT", "USMALLINT": "INTEGER", "UINTEGER": "BIGINT",
          "UBIGINT": "UINT64", "FLOAT": "FLOAT4", "UUID": "VARCHAR"}


def TimeFromTicks(ticks: float) -> datetime.time:
    return TimestampFromTicks(ticks).time()


class Cursor:
    """Fetches an answer's rows as they are asked for."""

    def __init__(self, sql: Callable[[str, Parameters], Query]) -> None:
        self._sql = sql
        self._batches: Generator[Any, None, None] | None = None
        self._rows: Iterator[Row] | None = None
        self.description: list[Row] | None = None
        self.rowcount = -1
        self.arraysize = 1

    def execute(self, operation: str, parameters: Parameters = None) -> "Cursor":
        self.close()
        self.rowcount = -1
        query = self._sql(operation, parameters)
        if isinstance(query, Change):
            self.rowcount = query.rowcount
        self._batches = query.batches()
        first = next(self._batches)
        self.description = [_describe(field) for field in first.schema]
        self._rows = itertools.chain.from_iterable(map(_rows, itertools.chain([first], self._batches)))
        return self

    def executemany(self, operation: str, parameters: object) -> None:
        raise NotSupportedError("Each statement is a job. Insert many rows with one, from a stored frame or file.")

    def fetchone(self) -> Row | None:
        return next(iter(self._fetch(1)), None)

    def fetchmany(self, size: int | None = None) -> list[Row]:
        return self._fetch(self.arraysize if size is None else size)

    def fetchall(self) -> list[Row]:
        return self._fetch(None)

    def setinputsizes(self, sizes: object) -> None:
        """Does nothing."""

    def setoutputsize(self, size: int, column: int | None = None) -> None:
        """Does nothing."""

    def close(self) -> None:
        if self._batches:
            self._batches.close()
        self._batches = self._rows = None

    def __iter__(self) -> Iterator[Row]:
        return iter(self.fetchone, None)

    def __enter__(self) -> "Cursor":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _fetch(self, most: int | None) -> list[Row]:
        if self._rows is None:
            raise InterfaceError("The cursor has no answer: it is new or closed, or its query failed.")
        try:
            return list(itertools.islice(self._rows, most))
        except BaseException:
            # Or the next fetch would look like the answer's end.
            self.close()
            raise


def _rows(batch: Any) -> Iterator[Row]:
    return zip(*map(_frames.to_values, batch.schema, batch.columns))


def _describe(field: Any) -> Row:
    name = _frames.sql_type(field)
    code = "NESTED" if field.type.num_fields else _CODES.get(name, name)
    return (field.name, code, None, None,
            getattr(field.type, "precision", None), getattr(field.type, "scale", None), True)
