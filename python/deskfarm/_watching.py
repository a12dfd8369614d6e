"""Notices an item that changes a package's own objects, as `norm.random_state = 1` or `calendar.rules.append` does."""

import operator
import sys
import types
from collections.abc import Iterator
from typing import Any

_MOST_ARRAY_BYTES = 100_000


class PackageWatch:
    """Has all that code with these names can reach from the modules and classes that it refers to."""

    def __init__(self, roots: frozenset[tuple[str, str]], names: frozenset[str]) -> None:
        self._names = names
        self._modules = [module for module, _ in roots]
        reached: dict[int, object] = {}
        waiting = [_found(module, path) for module, path in roots]
        while waiting:
            value = waiting.pop()
            if id(value) not in reached:
                reached[id(value)] = value
                for scope in _scopes(value):
                    waiting += [scope[name] for name in names & scope.keys()]
        self._watched = list(reached.values())
        self._parts, self._bytes = list(self._all_parts()), self._all_bytes()

    def has_changed(self) -> bool:
        parts = list(self._all_parts())
        return (len(parts) != len(self._parts) or any(map(operator.is_not, parts, self._parts))
                or self._all_bytes() != self._bytes)

    def _all_parts(self) -> Iterator[object]:
        yield from map(sys.modules.get, self._modules)
        for value in self._watched:
            if isinstance(value, (list, set, dict)):
                yield from value
            variables = value if isinstance(value, dict) else next(_scopes(value), {})
            # Python itself notes things in modules and classes.
            is_shared = isinstance(value, (types.ModuleType, type))
            yield from map(variables.get, sorted(self._names & variables.keys())) if is_shared else variables.values()

    def _all_bytes(self) -> list[bytes]:
        array = getattr(sys.modules.get("numpy"), "ndarray", None)
        arrays: list[Any] = [each for each in self._watched if type(each) is array]
        return [each.tobytes() for each in arrays if each.nbytes <= _MOST_ARRAY_BYTES]


def _found(module: str, path: str) -> object:
    value: object = sys.modules.get(module)
    for name in filter(None, path.split(".")):
        value = next((scope[name] for scope in _scopes(value) if name in scope), None)
    return value


def _scopes(value: object) -> Iterator[Any]:
    """Where its attributes are, its own first. No property is run, and no lazy module woken."""
    if isinstance(value, type):
        yield from map(vars, value.__mro__)
    elif not isinstance(value, types.FunctionType):
        try:
            yield object.__getattribute__(value, "__dict__")
        except AttributeError:
            return
        yield from map(vars, type(value).__mro__)
