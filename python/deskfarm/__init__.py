"""SQL and Python functions on an office's idle PCs. The manual is docs/python.md.

    farm = deskfarm.connect()
    farm.sql("SELECT region, sum(paid) FROM '/claims' WHERE year = ? GROUP BY ALL", [2024]).to_pandas()
    farm.map(simulate, range(200))
"""

from ._changes import Change
from ._connection import Connection, connect
from ._cursor import (BINARY, DATETIME, NUMBER, ROWID, STRING, Binary, Cursor, Date, DateFromTicks, Time,
                      TimeFromTicks, Timestamp, TimestampFromTicks)
from ._errors import (DatabaseError, DataError, Error, IntegrityError, InterfaceError, InternalError,
                      NotSupportedError, OperationalError, ProgrammingError, Warning)
from ._query import Query, Table
from ._results import Failure
from ._runs import Run

apilevel = "2.0"
threadsafety = 2
paramstyle = "qmark"

__all__ = [
    "connect", "Connection", "Query", "Change", "Table", "Cursor", "Run", "Failure",
    "apilevel", "threadsafety", "paramstyle",
    "Warning", "Error", "InterfaceError", "DatabaseError", "DataError", "OperationalError", "IntegrityError",
    "InternalError", "ProgrammingError", "NotSupportedError",
    "STRING", "BINARY", "NUMBER", "DATETIME", "ROWID",
    "Binary", "Date", "Time", "Timestamp", "DateFromTicks", "TimeFromTicks", "TimestampFromTicks",
]
