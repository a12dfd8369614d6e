"""Loads one job's Python function, and serves its tasks.

docs/formats/functions.md has what it says to the worker. It must run on any Python 3, to say that it is the wrong one.
"""

import io
import marshal
import os
import struct
import sys
import types
import zipfile
from typing import Any, Tuple

HEADER = struct.Struct(">cI")
UNFIT = b"U"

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


def unfit(summary: str) -> None:
    send(UNFIT, ("This PC's Python %s, at %s, can't run the function: %s\n"
                 "The PCs need your minor version of Python, and the packages that the function uses."
                 " env= brings both."
                 % (sys.version.split()[0], sys.executable, summary.strip())).encode(errors="backslashreplace"))


def load(shipment: zipfile.ZipFile) -> Any:
    for member in shipment.namelist():
        folder, _, name = member.partition("/")
        if folder == "module":
            package = name.partition(".")[0]
            sys.modules.setdefault(package, types.ModuleType(package))
            module = sys.modules[name] = types.ModuleType(name)
            module.__package__ = package
            exec(marshal.loads(shipment.read(member)), vars(module))
    return module


def main() -> None:
    shipment = zipfile.ZipFile(io.BytesIO(receive()[1]))
    wanted = shipment.read("version").decode()
    if wanted == "%d.%d" % sys.version_info[:2]:
        load(shipment).serve(shipment, sys.modules[__name__])
    else:
        unfit("the function was made by Python " + wanted)


main()
