"""An interpreter's part in a job. It runs the function only in forks, and each item in a new one."""

import functools
import mmap
import os
import pickle
import stat
import sys
import traceback
import zipfile
from collections.abc import Callable
from typing import Any

from ._preloading import Preloader
from ._rebuilding import hide_main
from ._task import ItemTable, Task, trace

BATCH, MESSAGE, STATUS, NEXT, ENDED, RAISED = b"B", b"M", b"S", b"N", b"E", b"R"

_NOTE_BYTES = 1 << 20


def serve(shipment: zipfile.ZipFile, worker: Any) -> None:
    """`worker` is interpreter.py, which has the pipes."""
    del sys.argv[1:]
    hide_main()
    server = _Server(shipment, worker)
    while server.serve_task():
        worker.send(ENDED)
        worker.receive()


class _Server:
    def __init__(self, shipment: zipfile.ZipFile, worker: Any) -> None:
        self._call = shipment.read("call")
        self._worker = worker
        self._folder = os.path.abspath("work")
        self._items = ItemTable(shipment.read("items")) if "items" in shipment.namelist() else None
        self._hints = pickle.loads(shipment.read("hints"))
        self._preloader = Preloader(self._hints)
        self._task: Task | None = None
        self._is_prepared = False
        self._loads_ahead = self._hints.loads_ahead and hasattr(os, "fork")
        # A fork leaves its last word here. A pipe might be held open by a program that it has started.
        self._note = mmap.mmap(-1, _NOTE_BYTES)

    def serve_task(self) -> bool:
        """Up to the order to end it. False if the interpreter is of no more use."""
        if not (self._is_prepared or self._attempt(self._prepare)):
            return False
        if self._items is None:
            return bool(self._in_new_process(functools.partial(self._attempt, self._run_batches)))
        self._worker.send(NEXT)
        numbers = self._next_share()
        while numbers:
            numbers = self._in_new_process(functools.partial(self._run_first, numbers))
        return True

    def _prepare(self) -> None:
        self._preloader.import_ahead(self._hints.modules)
        if self._loads_ahead:
            with self._preloader.importing():
                self._task = Task(self._call)
            self._preloader.leave_as_they_are(self._task.shipped_randomness())
        self._is_prepared = True

    def _loaded(self) -> Task:
        if not (self._loads_ahead and self._task):
            self._task = Task(self._call)
        return self._task

    def _next_share(self) -> range:
        """Empty at the task's end."""
        assert self._items
        kind, share = self._worker.receive()
        return self._items.numbers(int(share)) if kind == BATCH else range(0)

    def _run_first(self, numbers: range) -> range:
        """Gives the items that are next."""
        self._worker.send(STATUS, b"item %d" % numbers[0])
        if not self._attempt(functools.partial(self._run_item, numbers[0])):
            return self._next_share()
        if len(numbers) > 1:
            return numbers[1:]
        self._worker.send(NEXT)
        return self._next_share()

    def _run_item(self, number: int) -> None:
        assert self._items
        for message in self._loaded().run_item(number, self._items.pickled(number)):
            self._worker.send(MESSAGE, message)

    def _run_batches(self) -> None:
        task = self._loaded()
        self._worker.send(NEXT)
        while (order := self._worker.receive())[0] == BATCH:
            for message in task.run_batches(order[1]):
                self._worker.send(MESSAGE, message)
            self._worker.send(NEXT)

    def _attempt(self, work: Callable[[], None]) -> bool:
        """Tells the worker why, if it fails."""
        own = os.getpid()
        try:
            work()
            return True
        except BaseException as error:
            if os.getpid() != own:
                # A fork of the function's own, which has called sys.exit.
                os._exit(error.code if isinstance(error, SystemExit) and isinstance(error.code, int) else 1)
            if self._task is None or isinstance(error, ImportError):
                self._worker.unfit("".join(traceback.format_exception_only(type(error), error)))
            else:
                text = f"The function raised an exception.\n{trace(error)}{self._task.failed_item}"
                self._worker.send(RAISED, text.encode(errors="backslashreplace"))
            return False

    def _in_new_process(self, work: Callable[[], Any]) -> Any:
        """Gives what it returns. If the fork ends in any other way, so does this process."""
        if not hasattr(os, "fork"):
            _empty(self._folder)
            self._enter_folder()
            return work()
        self._note[0] = 0
        child = os.fork()
        if child == 0:
            self._run_fork(work)
        status = os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])
        if status:
            os._exit(status if status > 0 else 128 - status)
        if not self._note[0]:
            # The worker expects no such reply, and reports that the function has ended its process.
            self._worker.send(b"?")
            os._exit(0)
        returned, lesson = pickle.loads(self._note)
        if lesson:
            self._preloader.learn(lesson)
        _empty(self._folder)
        return returned

    def _run_fork(self, work: Callable[[], Any]) -> None:
        try:
            self._enter_folder()
            self._preloader.reseed()
            returned = work()
            note = pickle.dumps((returned, self._preloader.lesson()))
            note = note if len(note) <= _NOTE_BYTES else pickle.dumps((returned, None))
            self._note[:len(note)] = note
        finally:
            os._exit(0)

    def _enter_folder(self) -> None:
        os.chdir(self._folder)
        os.environ["PWD"] = os.environ["TMPDIR"] = self._folder
        if tempfile := sys.modules.get("tempfile"):
            setattr(tempfile, "tempdir", None)


def _empty(folder: str) -> None:
    """Whatever modes an item has left. It may even have removed the folder."""
    os.makedirs(folder, exist_ok=True)
    if not os.access(folder, os.R_OK | os.W_OK | os.X_OK):
        os.chmod(folder, stat.S_IRWXU)
    for entry in list(os.scandir(folder)):
        if entry.is_dir(follow_symlinks=False):
            _empty(entry.path)
            os.rmdir(entry.path)
        else:
            if os.name == "nt":
                os.chmod(entry.path, stat.S_IWRITE)
            os.remove(entry.path)
