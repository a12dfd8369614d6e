"""Processes that outlive the step that started them."""

import contextlib
import os
import signal
import subprocess
from pathlib import Path


class Process:
    """A process group, known by a file with its leader's id and start time, since ids are reused."""

    def __init__(self, file: Path) -> None:
        self.file = file

    def start(self, command: list[object], log: Path) -> None:
        if self.pid() is None:
            with log.open("a") as output:
                words = [str(word) for word in command]
                child = subprocess.Popen(
                    words, stdin=subprocess.DEVNULL, stdout=output, stderr=output, start_new_session=True
                )
            self.adopt(child.pid)

    def adopt(self, pid: int) -> None:
        self.file.write_text(f"{pid} {started(pid)}")

    def pid(self) -> int | None:
        try:
            pid, _, start = self.file.read_text().partition(" ")
        except FileNotFoundError:
            return None
        return int(pid) if start and start == started(int(pid)) else None

    def signal(self, which: signal.Signals) -> None:
        if pid := self.pid():
            with contextlib.suppress(ProcessLookupError):
                os.killpg(pid, which)
            if which == signal.SIGKILL:
                self.file.unlink(missing_ok=True)


def stat(pid: int) -> list[str]:
    """The kernel's fields for a process, from its state on. None if it has gone."""
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    except OSError:
        return []


def started(pid: int) -> str:
    fields = stat(pid)
    return fields[19] if fields and fields[0] != "Z" else ""
