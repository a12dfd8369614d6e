"""The way in."""

import http.client
import importlib
import os
import tempfile
import threading
import weakref
from collections.abc import Callable, Iterable, Mapping, Sequence
from contextlib import AbstractContextManager
from typing import Any, Literal, TypeVar, overload

from . import _functions, _parameters, _results, _runs, _tables, _task
from ._changes import Change, is_query
from ._cursor import Cursor
from ._errors import DataError, InterfaceError, ProgrammingError
from ._gateway import Gateway
from ._query import Query
from ._runs import Run

Item = TypeVar("Item")
Result = TypeVar("Result")

_USUAL_TASKS = 20_000
_MOST_TASKS = 100_000
_GROUP_ROWS = 250_000
_NO_RESULTS = "SELECT 0::BIGINT AS item, 0::BIGINT AS items, 0 AS pieces_left, '' AS result WHERE false"


def connect(profile: str | os.PathLike[str] | None = None) -> "Connection":
    """Connects with a profile, or else with DESKFARM_PROFILE's.

    It starts the deskfarm command, which must be on the PATH or be named by DESKFARM_COMMAND.
    """
    profile = profile or os.environ.get("DESKFARM_PROFILE")
    if not profile:
        raise InterfaceError("No cluster is named: set DESKFARM_PROFILE, or give connect() a profile's path.")
    return Connection(os.environ.get("DESKFARM_COMMAND", "deskfarm"), os.path.abspath(os.path.expanduser(profile)))


class Connection:
    """A cluster, and a DB-API connection to it. Threads may share it."""

    def __init__(self, command: str, profile: str) -> None:
        self._words = [command, f"--profile={profile}"]
        self._lock = threading.Lock()
        self._start()

    def sql(self, statement: str, params: _parameters.Parameters = None, **options: object) -> Query:
        """A SELECT, with a list of values for its `?`s or a dict for its `$name`s. It runs when it is read.

        A statement that makes, changes or drops a table runs at once, and gives a Change.
        The options are those of `deskfarm sql`, such as memory="4GB", task_timeout="1h" and maps=50.
        """
        request = {**_functions.with_env(options), "sql": statement, "parameters": _parameters.encode(params)}
        return Query(self, request) if is_query(statement) else Change(self, request)

    @overload
    def map(self, function: Callable[[Item], Result], items: Iterable[Item], *, detach: Literal[True],
            **options: Any) -> Run: ...

    @overload
    def map(self, function: Callable[[Item], Result], items: Iterable[Item], *, detach: Literal[False] = False,
            **options: Any) -> list[Result]: ...

    def map(self, function: Callable[[Item], Result], items: Iterable[Item], *, detach: bool = False,
            output: str | None = None, replace: bool = False, errors: str = "raise", tasks: int = _USUAL_TASKS,
            **options: Any) -> list[Result] | Run:
        """Calls a function on each item, on the office's PCs, and gives the results in the items' order.

        With an output they are stored there, and the job goes on if this process ends. With detach it gives a Run at
        once. With errors="keep", an item that raises has a Failure as its result. env names a packed environment for
        the PCs. The items are shared among so many tasks at most. The other options are as for sql().
        """
        if not 1 <= tasks <= _MOST_TASKS:
            raise ValueError(f"tasks must be from 1 to {_MOST_TASKS}")
        if errors not in ("raise", "keep"):
            raise ValueError('errors must be "raise" or "keep"')
        if output is None and (detach or replace):
            raise ValueError("detach and replace need an output")
        listed = list(items)
        call = _task.ItemCall(function, len(listed), errors == "keep")
        if not listed and output is None:
            return []
        options = {"name": f"map {getattr(function, '__name__', 'a function')}", **options}
        if not listed:
            options = {name: value for name, value in options.items() if name not in ("env", "python")}
            query, classes = self.sql(_NO_RESULTS, **options), []
        else:
            shipment = _functions.Shipment(call, listed, min(tasks, len(listed)))
            query, classes = self.sql("SELECT 1", **options)._through(shipment), shipment.classes
        if output is None:
            return _runs.in_order(_functions.messages(query.to_arrow().to_batches()), len(listed), classes)
        job = query._store(output, replace, detach, _results.COLUMNS if listed else [])
        run = Run(self._words, job, output, lambda path: self._results(path, call, classes))
        return run if detach else self._results(output, call, classes)

    def results(self, path: str) -> list[Any]:
        """The list that map() has stored there. An object of a class that this process lacks has just its fields."""
        return self._results(path, None, None)

    def put_frame(self, frame: Any, path: str, *, replace: bool = False) -> None:
        """Stores a pandas or polars frame, or anything else that pyarrow takes for a table, for queries to read."""
        with tempfile.TemporaryDirectory(prefix="deskfarm-frame-") as folder:
            file = os.path.join(folder, "frame.parquet")
            try:
                _write_parquet(_with_spelled_periods(_tables.as_table(frame, unnamed_labels=True)), file)
            except (NotImplementedError, OverflowError, TypeError, ValueError) as error:
                raise DataError(str(error)) from error
            _runs.run_command([*self._words, "put", *["--replace"] * replace, "--", file, os.fspath(path)])

    def _results(self, path: str, call: _task.ItemCall | None, classes: Sequence[type] | None) -> list[Any]:
        """They must be those of the call, if there is one."""
        rows = self._table(path).to_arrow()
        names = [column.rpartition(",")[2] for column in _results.COLUMNS]
        # A folder such as seed=5 adds a column.
        if rows.column_names[:len(names)] != names:
            raise ProgrammingError(f"{path} is a table, and not the results of a map. Read it with sql().")
        rows = rows.select(range(len(names)))
        pieces = (row for batch in rows.drop_columns("items").to_batches() for row in zip(*batch.to_pydict().values()))
        count = rows["items"][0].as_py() if len(rows) else 0
        if len(rows.filter(rows["pieces_left"].cast("bool"), "drop")) != len(rows) - count:
            raise ProgrammingError(f"{path} doesn't hold the results of just one whole map.")
        messages = list(_results.from_rows(pieces))
        if call and not (count == call.count and all(message.endswith(call.mark) for message in messages)):
            raise _runs.replaced(path)
        return _runs.in_order(messages, count, classes)

    def _table(self, path: str) -> Query:
        return self.sql("FROM '/" + os.fspath(path).removeprefix("/").replace("'", "''") + "'")

    def cursor(self) -> Cursor:
        return Cursor(self.sql)

    def commit(self) -> None:
        """Does nothing: each statement is a commit by itself."""

    def rollback(self) -> None:
        """Does nothing either."""

    def close(self) -> None:
        """Also cancels the queries that are being read."""
        with self._lock:
            self._stop()

    def __enter__(self) -> "Connection":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def __reduce__(self) -> str:
        raise TypeError("A function that runs on the PCs can't use the connection. Give it the rows instead.")

    def _start(self) -> None:
        self._gateway = Gateway(self._words[0], self._words[1:])
        self._stop = weakref.finalize(self, self._gateway.close)

    def _post(self, request: Mapping[str, object]) -> AbstractContextManager[http.client.HTTPResponse]:
        with self._lock:
            if not self._stop.alive:
                raise InterfaceError("The connection is closed.")
            if not self._gateway.is_running():
                self._start()
            return self._gateway.post(request)


def _write_parquet(table: Any, file: str) -> None:
    if len({name.lower() for name in table.column_names}) < table.num_columns or not table.num_columns:
        raise ProgrammingError("A table needs at least one column, and each needs a name of its own.")
    parquet = importlib.import_module("pyarrow.parquet")
    parquet.write_table(table, file, row_group_size=_GROUP_ROWS, coerce_timestamps="us")


def _with_spelled_periods(table: Any) -> Any:
    """To Parquet, the month 2024-01 of pandas is the number 648, so queries would refuse its column."""
    pa = importlib.import_module("pyarrow")
    for place, field in enumerate(table.schema):
        if _tables.is_period(field.type):
            periods = field.type.to_pandas_dtype().__from_arrow__(table.column(place))
            texts = pa.array([None if gap else str(each) for each, gap in zip(periods, periods.isna())], pa.string())
            table = table.set_column(place, field.name, texts).replace_schema_metadata()
    return table
