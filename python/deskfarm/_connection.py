"""The way in."""

import http.client
import os
import threading
import weakref
from collections.abc import Callable, Iterable, Mapping
from contextlib import AbstractContextManager
from typing import TypeVar

from . import _functions, _parameters, _results, _task
from ._cursor import Cursor
from ._errors import InterfaceError, InternalError, ProgrammingError
from ._gateway import Gateway
from ._query import Query

Item = TypeVar("Item")
Result = TypeVar("Result")

_USUAL_TASKS = 256
_MOST_TASKS = 4096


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
        self._command = command
        self._profile = profile
        self._lock = threading.Lock()
        self._start()

    def sql(self, statement: str, params: _parameters.Parameters = None, **options: object) -> Query:
        """A SELECT, with a list of values for its `?`s or a dict for its `$name`s. It runs when it is read.

        The options are those of `deskfarm sql`, such as memory="4GB", task_timeout="1h" and maps=50.
        """
        return Query(self._post, {**options, "sql": statement, "parameters": _parameters.encode(params)})

    def map(self, function: Callable[[Item], Result], items: Iterable[Item], *, tasks: int = _USUAL_TASKS,
            **options: object) -> list[Result]:
        """Calls a function on each item, on the office's PCs, and gives the results in the items' order.

        The items are shared among so many tasks at most. The options are as for sql().
        """
        if not 1 <= tasks <= _MOST_TASKS:
            raise ValueError(f"tasks must be from 1 to {_MOST_TASKS}")
        numbered = list(enumerate(items))
        if not numbered:
            return []
        shares = [numbered[first::tasks] for first in range(min(tasks, len(numbered)))]
        shipment = _functions.Shipment(_task.ItemCall(function), shares)
        # A row of range() has eight bytes, so each is a task.
        options = {"name": f"map {getattr(function, '__name__', 'a function')}", **options, "one_task": 8}
        answer = self.sql("FROM range(?)", [len(shares)], lines=True, **options)._through(shipment).to_arrow()
        results = [_results.load(message, shipment.classes) for message in _functions.messages(answer.to_batches())]
        results.sort(key=lambda result: int(result[0]))
        if [number for number, _, _ in results] != list(range(len(numbered))):
            raise InternalError("The results are not one for each item.")
        changers = {(seed, number % tasks) for number, _, seeds in results for seed in seeds}
        if len({seed for seed, _ in changers}) < len(changers):
            raise ProgrammingError(_task.SAME_DRAWS)
        return [result for _, result, _ in results]

    def cursor(self) -> Cursor:
        return Cursor(self.sql)

    def commit(self) -> None:
        """Does nothing: there are no transactions."""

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
        self._gateway = Gateway(self._command, [f"--profile={self._profile}"])
        self._stop = weakref.finalize(self, self._gateway.close)

    def _post(self, request: Mapping[str, object]) -> AbstractContextManager[http.client.HTTPResponse]:
        with self._lock:
            if not self._stop.alive:
                raise InterfaceError("The connection is closed.")
            if not self._gateway.is_running():
                self._start()
            return self._gateway.post(request)
