"""Jobs that go on without this process, and the results of a map."""

import subprocess
from collections import Counter
from collections.abc import Callable, Iterable, Sequence
from typing import Any

from . import _results, _task
from ._errors import DatabaseError, InternalError, ProgrammingError


class Run:
    """A job that stores its answer. `job` is its number for the deskfarm command."""

    def __init__(self, command: Sequence[str], job: int, output: str, read: Callable[[str], Any]) -> None:
        self.job = job
        self.output = output
        self._command = command
        self._read = read

    def __repr__(self) -> str:
        return f"<deskfarm.Run of job {self.job}, into {self.output}>"

    def wait(self) -> None:
        """Until it has committed. It raises DatabaseError if the job fails."""
        self._tell("wait")

    def retry(self) -> None:
        """Carries a failed job on from what has finished, and waits for it."""
        self._tell("retry")

    def results(self) -> Any:
        """Waits, and gives a map's list, or the Query of a stored table."""
        self.wait()
        return self._read(self.output)

    def _tell(self, verb: str) -> None:
        run_command([*self._command, "job", verb, str(self.job)])


def run_command(words: Sequence[str]) -> None:
    ended = subprocess.run(words, stdin=subprocess.DEVNULL, capture_output=True, encoding="utf-8", errors="replace")
    if ended.returncode:
        raise DatabaseError((ended.stdout + ended.stderr).strip())


def in_order(messages: Iterable[bytes], count: int, classes: Sequence[type] | _results.FindClass) -> list[Any]:
    """The results of so many items."""
    results = sorted((_results.load(message, classes) for message in messages), key=lambda result: int(result[0]))
    if [number for number, _, _ in results] != list(range(count)):
        raise InternalError("The results are not one for each item.")
    if any(changers > 1 for changers in Counter(seed for _, _, seeds in results for seed in seeds).values()):
        raise ProgrammingError(_task.SAME_DRAWS)
    return [result for _, result, _ in results]
