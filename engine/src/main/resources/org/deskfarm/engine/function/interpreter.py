"""Runs a worker's Python functions, each task in a fork, so that it leaves nothing behind.

It imports no package for them: each task would inherit that version of it, and the same random seeds.
docs/formats/functions.md has what it says to the worker. It must run on any Python 3, to say that it is the wrong one.
"""

import io
import marshal
import os
import struct
import sys
import traceback
import types
import zipfile
from typing import Any, Tuple

HEADER = struct.Struct(">cI")
BATCH, MESSAGE, NEXT, ENDED, RAISED, UNFIT = b"B", b"M", b"N", b"E", b"R", b"U"

# A function may print, or read its input.
orders = os.fdopen(os.dup(0), "rb")
replies = os.fdopen(os.dup(1), "wb")
os.dup2(os.open(os.devnull, os.O_RDONLY), 0)
os.dup2(2, 1)
sys.stdout = sys.stderr


def receive() -> Tuple[bytes, bytes]:
    """The worker awaits a reply to each, so the buffer never holds what is meant for another process."""
    kind, length = HEADER.unpack(orders.read(HEADER.size))
    return kind, orders.read(length)


def send(kind: bytes, content: bytes = b"") -> None:
    sys.stderr.flush()
    replies.write(HEADER.pack(kind, len(content)))
    replies.write(content)
    replies.flush()


def load(shipment: zipfile.ZipFile) -> Any:
    wanted = shipment.read("version").decode()
    if wanted != "%d.%d" % sys.version_info[:2]:
        raise ImportError("the function was made by Python " + wanted)
    for member in shipment.namelist():
        folder, _, name = member.partition("/")
        if folder == "module":
            package = name.partition(".")[0]
            sys.modules.setdefault(package, types.ModuleType(package))
            module = sys.modules[name] = types.ModuleType(name)
            module.__package__ = package
            exec(marshal.loads(shipment.read(member)), vars(module))
    return module.Task(shipment)


def run_task(shipment: zipfile.ZipFile) -> None:
    task = None
    try:
        task = load(shipment)
        while True:
            send(NEXT)
            kind, batch = receive()
            if kind != BATCH:
                return
            for message in task(batch):
                send(MESSAGE, message)
    except BaseException as error:
        summary = "".join(traceback.format_exception_only(type(error), error))
        if task is None or isinstance(error, ImportError):
            kind, text = UNFIT, (
                "This PC's Python %s, at %s, can't run the function: %s"
                "The PCs need your minor version of Python, and the packages that the function uses."
                % (sys.version.split()[0], sys.executable, summary))
        else:
            lines = traceback.format_exception(type(error), error, error.__traceback__)
            kind, text = RAISED, "The function raised an exception.\n" + "".join(
                line for line in lines if not line.startswith(('  File "<deskfarm', '  File "' + __file__)))
        send(kind, text.strip().encode(errors="backslashreplace"))


def fork_task(shipment: zipfile.ZipFile) -> None:
    """Ends this process unless the task's ends well."""
    child = os.fork()
    if child == 0:
        run_task(shipment)
        os._exit(0)
    status = os.waitpid(child, 0)[1]
    if status:
        os._exit(128 + os.WTERMSIG(status) if os.WIFSIGNALED(status) else os.WEXITSTATUS(status))


def serve() -> None:
    while True:
        content = receive()[1]
        if content:
            shipment = zipfile.ZipFile(io.BytesIO(content))
        if hasattr(os, "fork"):
            fork_task(shipment)
        else:
            run_task(shipment)
        send(ENDED)


serve()
