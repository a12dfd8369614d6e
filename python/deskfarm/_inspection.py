"""What a function's code and values show of the ways in which one item could affect the next.

A fork for each item costs as much as a quick item does. Items may do without it if they can change only their own
objects, which each gets anew, and the global random generators, which are reseeded. See journal/simulations.md.
"""

import dis
import inspect
import re
import sys
import types
from collections.abc import Callable, Iterable
from typing import Any

from ._preloading import COMPUTING_PACKAGES, Hints, codes_in, is_known

_SETTING = re.compile(r"(?i)_?(set|reset|register|enable|disable|use|patch).*|.*(option|config|setting|context)s?")
_NOT_SETTINGS = frozenset("set setdefault setdiff1d setxor1d set_index reset_index set_axis set_params".split())

# They reach what no name in the code shows.
_ESCAPES = frozenset("""
    eval exec compile open globals vars delattr getattr attrgetter methodcaller __import__ __builtins__ __dict__
    __globals__ __setattr__ __subclasses__ __enter__ os sys ctypes ctypeslib LowLevelCallable ExternalFunction
    tzset load_library read_pickle""".split())

# Attributes of arrays and frames, and of no package.
_PLAIN_ATTRIBUTES = frozenset(["columns", "index", "name", "shape"])

_STORES = ("STORE_ATTR", "DELETE_ATTR")


class Sightings:
    """Of all that is pickled for one call."""

    def __init__(self) -> None:
        self.codes: set[types.CodeType] = set()
        # The installed ones that it refers to, and their functions.
        self.packages: set[str] = set()
        self.functions: set[str] = set()
        self.roots: set[tuple[str, str]] = set()

    def note(self, value: Any, is_own: Callable[[str], bool]) -> None:
        is_function = inspect.isroutine(value)
        if isinstance(value, types.ModuleType):
            module = value.__name__
        else:
            module = getattr(value if is_function or isinstance(value, type) else type(value), "__module__", None) or ""
        package = module.partition(".")[0]
        if package in sys.modules and not is_own(package):
            self.packages.add(package)
            if not is_function:
                kind = value if isinstance(value, type) else type(value)
                self.roots.add((module, "" if isinstance(value, types.ModuleType) else kind.__qualname__))
        # Pickles themselves use these.
        if is_function and package not in ("cloudpickle", "deskfarm") and value is not getattr and not is_own(package):
            self.functions.add(getattr(value, "__name__", ""))

    def hints(self, function: object, first_imports: Iterable[str], loads_late: bool) -> Hints:
        steps = [list(_steps(code)) for each in self.codes if not _is_generated(each) for code in codes_in(each)]
        names = self.functions | {step.argval for code in steps for step in code if step.opcode in dis.hasname}
        body = getattr(function, "__code__", None)
        return Hints(
            loads_late=loads_late,
            has_strangers=not all(map(is_known, self.packages)),
            steers_imports=not names.isdisjoint(["environ", "putenv", "addsitedir"]) or {"sys", "path"} <= names,
            imports=[(name, ()) for name in first_imports] + (_imports(body) if body else []),
            assigned_globals=frozenset(_arguments(steps, "STORE_GLOBAL", "STORE_ATTR")),
            only_computes=self._only_computes(steps, names),
            roots=frozenset(self.roots | {(name, "") for name in _arguments(steps, "IMPORT_NAME")}),
            names=frozenset(names))

    def _only_computes(self, steps: list[list[dis.Instruction]], names: set[str]) -> bool:
        packages = self.packages | {name.partition(".")[0] for name in _arguments(steps, "IMPORT_NAME")}
        with_generated = (list(_steps(code)) for each in self.codes for code in codes_in(each))
        of_self = {step.argval for code in with_generated for before, step in zip(code, code[1:])
                   if step.opname in _STORES and before.opname.startswith("LOAD_FAST") and _last(before) == "self"}
        return (packages <= COMPUTING_PACKAGES
                and names.isdisjoint(_ESCAPES)
                and not any(map(_SETTING.fullmatch, names - _NOT_SETTINGS))
                and _arguments(steps, *_STORES) <= of_self | _PLAIN_ATTRIBUTES
                and not ("numba" in packages and _arguments(steps, "STORE_GLOBAL")))


def _is_generated(code: types.CodeType) -> bool:
    """As a data class's methods are. What `exec` or `python -c` has read has no file either."""
    return code.co_filename == "<string>" and getattr(code, "co_qualname", code.co_name).startswith("__")


def _steps(code: types.CodeType) -> Iterable[dis.Instruction]:
    return (step for step in dis.get_instructions(code) if step.opname != "EXTENDED_ARG")


def _arguments(steps: list[list[dis.Instruction]], *operations: str) -> set[str]:
    return {step.argval for code in steps for step in code if step.opname in operations}


def _last(load: dis.Instruction) -> object:
    """From Python 3.13, one step may load two variables."""
    return load.argval[-1] if isinstance(load.argval, tuple) else load.argval


def _imports(body: types.CodeType) -> list[tuple[str, tuple[str, ...]]]:
    steps = list(_steps(body))
    return [(step.argval, taken.argval or ()) for level, taken, step in zip(steps, steps[1:], steps[2:])
            if step.opname == "IMPORT_NAME" and level.argval == 0]
