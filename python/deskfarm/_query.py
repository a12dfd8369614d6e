"""Tables that are computed when they are read."""

import http.client
import os
from collections.abc import Callable, Generator, Mapping
from typing import TYPE_CHECKING, Any

import pyarrow as pa  # type: ignore[import]

from . import _frames, _functions, _stored_rows, _task
from ._errors import OperationalError, ProgrammingError
from ._runs import Run, require_maker

if TYPE_CHECKING:
    from ._connection import Connection

_TRIES = 3
_CUT_SHORT = b"the answer was cut short"


class _CutShort(OperationalError):
    """The query had committed."""


class Table:
    """Each reading runs its query anew, on the tables as they are then."""

    def batches(self) -> Generator[Any, None, None]:
        """Gives pyarrow's RecordBatches as they arrive, and at least one."""
        raise NotImplementedError

    def store(self, path: str, *, replace: bool = False, detach: bool = False) -> Run:
        """Keeps the rows as a table. The job goes on if this process ends. It waits, unless it is to detach."""
        raise NotImplementedError

    def to_arrow(self) -> Any:
        """Gives a pyarrow.Table."""
        for _ in range(_TRIES - 1):
            try:
                return pa.Table.from_batches(self.batches())
            except _CutShort:
                # The PCs with the rest of it have left, and the caller has seen none of it.
                continue
        return pa.Table.from_batches(self.batches())

    def to_pandas(self) -> Any:
        """Gives a DataFrame, in which no whole number or decimal has become a float."""
        return _frames.to_pandas(self.to_arrow())

    def to_polars(self) -> Any:
        """Gives a DataFrame."""
        return _frames.to_polars(self.to_arrow())


class Query(Table):
    """A SELECT, with its parameters."""

    def __init__(self, farm: "Connection", request: Mapping[str, object]) -> None:
        self._farm = farm
        self._request = request

    def __repr__(self) -> str:
        return f"<deskfarm.Query {self._request['sql']!r}; to_pandas() runs it>"

    def batches(self) -> Generator[Any, None, None]:
        with self._farm._post(self._request) as response:
            try:
                reader = pa.ipc.open_stream(response)
                batch = None
                for batch in reader:
                    yield batch
                # Only HTTP's last chunk proves that nothing is missing.
                response.read()
            except (ConnectionError, http.client.HTTPException) as error:
                reason = getattr(error, "partial", b"")
                raise _CutShort((reason if reason.startswith(_CUT_SHORT) else _CUT_SHORT).decode()) from error
        if batch is None:
            yield pa.RecordBatch.from_pylist([], reader.schema)

    def store(self, path: str, *, replace: bool = False, detach: bool = False) -> Run:
        return self._run(self._store(path, replace, detach, []), path)

    def map_batches(self, function: Callable[[Any], object], schema: Any, *, env: object = None) -> Table:
        """The rows that a function makes of this query's, on the PCs that compute those.

        It gets each row once, in a pyarrow.RecordBatch of any size. It returns a batch, a table, a pandas or polars
        frame, a dict of columns, or None. The schema is pyarrow's, or text such as "region VARCHAR, paid DOUBLE".
        env names a packed environment for the PCs.
        """
        if isinstance(schema, str):
            model = Query(self._farm, {"sql": f"SELECT NULL::STRUCT({schema})"}).to_arrow()
            schema = list(model.schema[0].type)
        query = Query(self._farm, {**self._request, **_functions.with_env({"env": env})})
        return _Mapped(query, function, pa.schema(schema))

    def _through(self, shipment: _functions.Shipment) -> "Query":
        """Its one column is the pieces of what the function gave."""
        return Query(self._farm, {**shipment.options, **self._request})

    def _store(self, path: str, replace: bool, detach: bool, columns: list[str]) -> int:
        """Gives the job's number. The columns are those of a function's rows."""
        if not path:
            raise ValueError("the path is empty")
        request = {**self._request, "output": os.fspath(path), "replace": replace, "detach": detach, "columns": columns}
        with self._farm._post(request) as response:
            response.read()
            return int(response.getheader("Deskfarm-Job", ""))

    def _run(self, job: int, path: str) -> Run:
        def read(output: str) -> Query:
            require_maker(self._farm._words, "/" + os.fspath(output).removeprefix("/"), job)
            return self._farm._table(output)

        return Run(self._farm._words, job, path, read)


class _Mapped(Table):
    def __init__(self, query: Query, function: Callable[[Any], object], schema: Any) -> None:
        self._query = query
        self._schema = schema
        # Now, since a loop may change what the function refers to before the table is read.
        self._shipment = _functions.Shipment(_task.BatchCall(function, schema))

    def store(self, path: str, *, replace: bool = False, detach: bool = False) -> Run:
        try:
            columns = list(map(_stored_rows.column, self._schema))
        except ValueError as error:
            raise ProgrammingError(str(error)) from None
        return self._query._run(self._query._through(self._shipment)._store(path, replace, detach, columns), path)

    def batches(self) -> Generator[Any, None, None]:
        batch = None
        for message in _functions.messages(self._query._through(self._shipment).batches()):
            batch = pa.ipc.read_record_batch(pa.py_buffer(message), self._schema)
            batch.validate(full=True)
            yield batch
        if batch is None:
            yield pa.RecordBatch.from_pylist([], self._schema)
