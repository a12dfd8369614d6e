"""What the tests share. PythonIT runs them on the installed wheel, with DESKFARM_PROFILE naming a cluster."""

import json
import subprocess
import time
from collections.abc import Callable
from typing import Any

import deskfarm  # type: ignore[import]

farm = deskfarm.connect()

ENDLESS = "SELECT sum(hash(a.range, b.range)) FROM range(1000000) a, range(1000000) b"


def command(*words: str) -> str:
    return subprocess.run(["deskfarm", *words], check=True, stdout=subprocess.PIPE, text=True).stdout


def states(name: str) -> list[str]:
    return [job["state"] for job in json.loads(command("job", "list", "--json")) if job["name"] == name]


def eventually(condition: Callable[[], Any]) -> None:
    deadline = time.monotonic() + 120
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.1)
