"""Jobs that go on without this process, and the results of a map."""

import functools
import json
import subprocess
import sys
from collections import Counter
from collections.abc import Callable, Iterable, Sequence
from typing import Any

from . import _own_objects, _results, _task
from ._errors import DatabaseError, DataError, InternalError, ProgrammingError
from ._own_modules import is_own_class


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


def replaced(path: str) -> ProgrammingError:
    return ProgrammingError(f"{path} no longer holds what this run stored. Give each run an output of its own.")


def require_maker(command: Sequence[str], path: str, job: int) -> None:
    if json.loads(run_command([*command, "job", "status", "--json", "--", path]))["id"] != job:
        raise replaced(path)


def run_command(words: Sequence[str]) -> str:
    ended = subprocess.run(words, stdin=subprocess.DEVNULL, capture_output=True, encoding="utf-8", errors="replace")
    if ended.returncode:
        raise DatabaseError((ended.stdout + ended.stderr).strip())
    return ended.stdout


def in_order(messages: Iterable[bytes], count: int, classes: Sequence[type] | None) -> list[Any]:
    """The results of so many items. The classes are those that this process shipped for them, if it did."""
    results = sorted((read_message(message, classes) for message in messages), key=lambda result: int(result[0]))
    if [number for number, _, _ in results] != list(range(count)):
        raise InternalError("The results are not one for each item.")
    if any(changers > 1 for changers in Counter(seed for _, _, seeds in results for seed in seeds).values()):
        raise ProgrammingError(_task.SAME_DRAWS)
    return [result for _, result, _ in results]


def read_message(message: bytes, classes: Sequence[type] | None) -> Any:
    try:
        try:
            return _results.load(message, functools.partial(_find, classes))
        except Exception:
            if classes is not None:
                raise
            # The reader's class of that name has changed too much.
            return _results.load(message, lambda _, shape: _own_objects.stand_in(shape))
    except Exception as error:
        raise DataError(f"A result can't be read here: {error!r}") from error


def _find(classes: Sequence[type] | None, number: int | None, shape: _own_objects.Shape) -> type:
    """By its name, a result can have only a class that is the user's own, and that this process has already."""
    if classes is not None and number is not None:
        return classes[number]
    found: object = sys.modules.get(shape.module)
    for part in shape.name.split("."):
        found = getattr(found, "__dict__", {}).get(part)
    if isinstance(found, type) and is_own_class(found) and shape.fits(found):
        return found
    return _own_objects.stand_in(shape)
