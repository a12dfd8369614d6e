"""Builds on a PC what _pickling has taken apart: the user's own modules, functions and classes, and arrays' views."""

import abc
import enum
import functools
import importlib
import importlib.machinery
import sys
import types
from collections.abc import Callable
from typing import Any, NamedTuple


class Source(NamedTuple):
    """Of an own module that the client had not imported."""

    text: bytes
    file: str
    # A package has some.
    folders: list[str]


SOURCES: dict[str, Source] = {}


class _Importer:
    @classmethod
    def find_spec(cls, name: str, *_: object) -> Any:
        loader: Any = cls
        source = SOURCES.get(name)
        return source and importlib.machinery.ModuleSpec(name, loader, is_package=bool(source.folders))

    @staticmethod
    def create_module(_: object) -> None:
        return None

    @staticmethod
    def exec_module(module: types.ModuleType) -> None:
        text, module.__file__, _ = SOURCES[module.__name__]
        exec(compile(text, module.__file__, "exec"), vars(module))


class LeftBehind:
    """A variable that can't be pickled, for code that goes through all of a module's."""

    def __init__(self, name: str, attributes: list[str]) -> None:
        self._left = name, attributes

    def __getattr__(self, attribute: str) -> object:
        name, attributes = vars(self).get("_left", ("", []))
        if attribute in attributes:
            raise ImportError(f"The variable {name} can't be pickled, so it has not travelled.")
        raise AttributeError(attribute)


def make_importable(name: str, module: types.ModuleType | Source) -> None:
    if isinstance(module, Source):
        SOURCES[name] = module
        # It may have the name of one of Python's.
        sys.modules.pop(name, None)
        finders: list[Any] = sys.meta_path
        if _Importer not in finders:
            finders.insert(0, _Importer)
    else:
        sys.modules[name] = module
        hide_main()


def hide_main() -> None:
    """Or each process that multiprocessing spawns would run the main script again."""
    sys.modules["__main__"].__spec__ = importlib.machinery.ModuleSpec("__main__", None)


def new_module(variables: dict[str, object]) -> types.ModuleType:
    module = types.ModuleType("")
    set_variables(module, variables)
    return module


def set_variables(module: types.ModuleType, variables: dict[str, object]) -> None:
    """In their order, though functions have set some already."""
    for name, value in variables.items():
        vars(module).pop(name, None)
        vars(module)[name] = value


def same(value: object) -> object:
    return value


def function_in(module: types.ModuleType, make: Callable[..., object], code: object, *arguments: object) -> object:
    return make(code, vars(module), *arguments)


def new_cell() -> object:
    return types.CellType()


def cached(function: Callable[..., object], parameters: dict[str, Any]) -> object:
    return functools.lru_cache(**parameters)(function)


def register(dispatcher: Any, functions: dict[type, object]) -> None:
    for kind, function in functions.items():
        dispatcher.register(kind, function)


def new_class(made: list[type], meta: type, installed_meta: Any, name: str, bases: tuple[type, ...],
              start: dict[str, object], hooked: list[type], _elders: list[type]) -> type:
    """An empty one. The user's own metaclass and `__init_subclass__` don't run, since their effects travel.

    A pickle asks twice for a class that its base refers to, so `made` keeps it.
    """
    if made:
        return made[0]
    hooks = {base: vars(base)["__init_subclass__"] for base in hooked if "__init_subclass__" in vars(base)}
    for base in hooks:
        type.__setattr__(base, "__init_subclass__", classmethod(functools.partial(_pass_on, base)))
    namespace = installed_meta.__prepare__(name, bases)
    for key, value in start.items():
        namespace[key] = value
    made.append(installed_meta.__new__(meta, name, bases, namespace))
    installed_meta.__init__(made[0], name, bases, namespace)
    for base, hook in hooks.items():
        type.__setattr__(base, "__init_subclass__", hook)
    return made[0]


def _pass_on(base: type, made: Any) -> None:
    following: Any = super(base, made)
    following.__init_subclass__()


def fill_class(made: Any, state: tuple[Any, dict[str, object], list[type], list[type]]) -> None:
    installed_meta, attributes, registered, _subclasses = state
    for name, value in attributes.items():
        (type if issubclass(made, enum.Enum) else installed_meta).__setattr__(made, name, value)
    for each in registered:
        abc.ABCMeta.register(made, each)


def new_member(kind: type, base: Any, arguments: tuple[object, ...], name: str) -> object:
    """Of an Enum. Its name gives its hash."""
    member = base.__new__(kind, *arguments)
    vars(member)["_name_"] = name
    return member


def fill_member(member: object, attributes: dict[str, object]) -> None:
    vars(member).update(attributes)


def new_memory(content: bytes) -> Any:
    return importlib.import_module("numpy").frombuffer(content, "uint8").copy()


def new_view(kind: type, writable: bool, *layout: object) -> Any:
    view = importlib.import_module("numpy").ndarray.__new__(kind, *layout)
    view.flags.writeable = writable
    return view
