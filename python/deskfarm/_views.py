"""Keeps arrays that share memory together. numpy would pickle a copy of each."""

import ctypes
import itertools
import sys
from collections.abc import Iterable, Iterator
from typing import Any

from . import _rebuilding

_ALIGNMENT = 64
_MOST_COMPARED = 200


class Memory:
    """The bytes that some arrays span."""

    def __init__(self, arrays: list[Any]) -> None:
        # They keep it allocated.
        self.arrays = arrays
        lows, highs = zip(*map(_bounds, arrays))
        self._low, self.size = min(lows), max(highs) - min(lows)
        self._padding = self._low % _ALIGNMENT

    def __reduce__(self) -> tuple[Any, ...]:
        content = bytes((ctypes.c_char * self.size).from_address(self._low))
        return _rebuilding.new_memory, (bytes(self._padding) + content,)

    def reduce_view(self, array: Any) -> tuple[Any, ...]:
        offset = array.__array_interface__["data"][0] - self._low + self._padding
        return _rebuilding.new_view, (
            type(array), array.flags.writeable, array.shape, array.dtype, self, offset, array.strides)


def is_array(value: Any) -> bool:
    """Of which the bytes are the whole content."""
    numpy = sys.modules.get("numpy")
    return bool(numpy and type(value) in (numpy.ndarray, numpy.recarray, numpy.matrix)
                and value.size and not value.dtype.hasobject)


def arrays_in(value: object) -> Iterator[Any]:
    if type(value) in (tuple, list, dict):
        parts: Any = value
        for part in parts.values() if isinstance(value, dict) else parts:
            yield from arrays_in(part)
    elif is_array(value):
        yield value


def shared_memory(arrays: Iterable[Any]) -> dict[int, Memory]:
    """By the ids of the arrays that share it."""
    groups: list[list[Any]] = []
    end = 0
    for array in sorted(arrays, key=_bounds):
        low, high = _bounds(array)
        if low >= end:
            groups.append([])
        groups[-1].append(array)
        end = max(end, high)
    spans = [Memory(group) for group in groups if len(group) > 1]
    return {id(array): memory for memory in spans if _is_shared(memory) for array in memory.arrays}


def _is_shared(memory: Memory) -> bool:
    """Two columns of a large table span it all, yet have no byte in common."""
    arrays = memory.arrays
    if not any(array.flags.writeable for array in arrays):
        return False
    if sum(array.nbytes for array in arrays) > memory.size:
        return True
    largest = sorted(arrays, key=lambda array: -int(array.nbytes))[:_MOST_COMPARED]
    return any(itertools.starmap(sys.modules["numpy"].shares_memory, itertools.combinations(largest, 2)))


def _bounds(array: Any) -> tuple[int, int]:
    start = array.__array_interface__["data"][0]
    reaches = [(length - 1) * stride for length, stride in zip(array.shape, array.strides)]
    return (start + sum(each for each in reaches if each < 0),
            start + sum(each for each in reaches if each > 0) + array.itemsize)
