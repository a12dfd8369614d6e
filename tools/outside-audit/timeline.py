"""What a reader may see of a value that one writer changes."""
from contextlib import contextmanager
from dataclasses import dataclass
from typing import Callable, Generic, Iterator, TypeVar

from client import Answer

T = TypeVar("T")


@dataclass
class Change(Generic[T]):
    value: T
    start: float
    end: float = float("inf")


class Timeline(Generic[T]):
    def __init__(self, now: Callable[[], float], first: T):
        self.now, self.changes = now, [Change(first, 0, 0)]

    @contextmanager
    def becoming(self, value: T) -> Iterator[None]:
        """The change must be acknowledged within the block."""
        change = Change(value, self.now())
        self.changes.append(change)
        yield
        change.end = self.now()

    def during(self, call: Answer) -> list[T]:
        changes = list(self.changes)
        replaced = [change.end for change in changes[1:]] + [float("inf")]
        return [change.value for change, end in zip(changes, replaced)
                if change.start <= call.end and call.start <= end]
