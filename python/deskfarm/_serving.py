"""An interpreter's part in a job. It loads the function once, and forks for each item or task of batches."""

import functools
import mmap
import os
import pickle
import shutil
import sys
import traceback
import zipfile
from collections.abc import Callable
from typing import Any

from ._preloading import Preloader
from ._task import ItemTable, Task, trace

BATCH, MESSAGE, STATUS, NEXT, ENDED, RAISED = b"B", b"M", b"S", b"N", b"E", b"R"

_NOTE_BYTES = 1 << 20


def serve(shipment: zipfile.ZipFile, worker: Any) -> None:
    """`worker` is interpreter.py, which has the pipes."""
    del sys.argv[1:]
    server = _Server(shipment, worker)
    while server.serve_task():
        worker.send(ENDED)
        worker.receive()


class _Server:
    def __init__(self, shipment: zipfile.ZipFile, worker: Any) -> None:
        self._shipment = shipment
        self._worker = worker
        self._folder = os.path.abspath("work")
        self._items = ItemTable(shipment.read("items")) if "items" in shipment.namelist() else None
        self._hints = pickle.loads(shipment.read("hints"))
        self._preloader = Preloader(self._hints)
        self._task: Task | None = None
        # A fork leaves its last word here. A pipe might be held open by a program that it has started.
        self._note = mmap.mmap(-1, _NOTE_BYTES)

    def serve_task(self) -> bool:
        """Up to the order to end it. False if the interpreter is of no more use."""
        if not (self._hints.loads_late or self._task or self._attempt(self._preload)):
            return False
        if self._items is None:
            return self._in_new_process(self._run_batches)
        self._worker.send(NEXT)
        while (order := self._worker.receive())[0] == BATCH:
            if all(map(self._serve_item, self._items.numbers(int(order[1])))):
                self._worker.send(NEXT)
        return True

    def _preload(self) -> None:
        with self._preloader.importing():
            self._task = Task(self._shipment)
        self._preloader.leave_as_they_are(self._task.shipped_randomness())
        self._preloader.import_named()

    def _serve_item(self, number: int) -> bool:
        self._worker.send(STATUS, b"item %d" % number)
        return self._in_new_process(functools.partial(self._run_item, number))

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

    def _loaded(self) -> Task:
        self._task = self._task or Task(self._shipment)
        return self._task

    def _attempt(self, work: Callable[[], None]) -> bool:
        """Tells the worker why, if it fails."""
        try:
            work()
            return True
        except BaseException as error:
            if self._task is None or isinstance(error, ImportError):
                self._worker.unfit("".join(traceback.format_exception_only(type(error), error)))
            else:
                text = f"The function raised an exception.\n{trace(error)}{self._task.failed_item}"
                self._worker.send(RAISED, text.encode(errors="backslashreplace"))
            return False

    def _in_new_process(self, work: Callable[[], None]) -> bool:
        """Whether it succeeded. If the fork ends in any other way, so does this process."""
        if not hasattr(os, "fork"):
            self._enter_folder()
            return self._attempt(work)
        self._note[0] = 0
        child = os.fork()
        if child == 0:
            self._run_fork(work)
        status = os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])
        if status:
            os._exit(status if status > 0 else 128 - status)
        if not self._note[0]:
            self._worker.send(ENDED)
            os._exit(0)
        succeeded, lesson = pickle.loads(self._note)
        if lesson:
            self._preloader.learn(lesson)
        if os.listdir(self._folder):
            shutil.rmtree(self._folder)
            os.mkdir(self._folder)
        return bool(succeeded)

    def _run_fork(self, work: Callable[[], None]) -> None:
        own = os.getpid()
        try:
            self._enter_folder()
            self._preloader.reseed()
            succeeded = self._attempt(work)
            # Not a fork of the function's own, which may come this way too.
            if os.getpid() == own:
                note = pickle.dumps((succeeded, self._preloader.lesson() if succeeded else None))
                note = note if len(note) <= _NOTE_BYTES else pickle.dumps((succeeded, None))
                self._note[:len(note)] = note
        finally:
            os._exit(0)

    def _enter_folder(self) -> None:
        os.chdir(self._folder)
        os.environ["PWD"] = os.environ["TMPDIR"] = self._folder
        if tempfile := sys.modules.get("tempfile"):
            setattr(tempfile, "tempdir", None)
