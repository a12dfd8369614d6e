"""What a call refers to, from which the interpreter knows what it may do ahead of its forks."""

import dis
import inspect
import sys
import types
from typing import Any

from ._own_modules import is_own
from ._preloading import Hints, codes_in, has_numba_threads, is_listed

_RUN_BY_LOADING = ("__new__", "__setstate__", "__reduce__", "__reduce_ex__")


class Sightings:
    """Of all that is pickled for one call."""

    def __init__(self) -> None:
        self.codes: set[types.CodeType] = set()
        # The installed ones, in the order in which they were met.
        self._modules: dict[str, None] = {}
        self._kinds: set[type] = set()

    def note(self, value: Any) -> None:
        self._kinds.add(type(value))
        if isinstance(value, types.ModuleType):
            module = value.__name__
        else:
            is_named = inspect.isroutine(value) or isinstance(value, type)
            module = getattr(value if is_named else type(value), "__module__", None) or ""
        if module not in self._modules and module in sys.modules and not is_own(module):
            self._modules[module] = None

    def names(self) -> set[str]:
        return {name for each in self.codes for code in codes_in(each) for name in code.co_names}

    def hints(self, first_imports: list[str]) -> Hints:
        names = self.names()
        has_numba = any(module.partition(".")[0] == "numba" for module in self._modules)
        assigned = {step.argval for each in self.codes for code in codes_in(each) for step in dis.get_instructions(code)
                    if step.opname in ("STORE_GLOBAL", "STORE_ATTR", "STORE_DEREF")}
        return Hints(
            modules=first_imports + list(filter(is_listed, self._modules)),
            loads_ahead=(all(map(is_listed, self._modules)) and not any(map(_loads_by_own_code, self._kinds))
                         and not (has_numba and has_numba_threads())),
            steers_imports=not names.isdisjoint(["environ", "putenv", "addsitedir"]) or {"sys", "path"} <= names,
            assigned=frozenset(assigned if names.isdisjoint(["globals", "setattr", "exec"]) else assigned | names))


def _loads_by_own_code(kind: type) -> bool:
    """Which might open a file, or read the clock."""
    methods = [] if issubclass(kind, type) else [getattr(kind, name, None) for name in _RUN_BY_LOADING]
    return any(isinstance(each, types.FunctionType) and is_own(each.__module__ or "") for each in methods)
