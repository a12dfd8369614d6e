"""Tells the user's own modules, which travel with a function, from the installed ones, which the PCs must have."""

import dis
import functools
import importlib.machinery
import importlib.util
import itertools
import os
import sys
import threading
import types
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import cloudpickle  # type: ignore[import]

from ._preloading import codes_in
from ._rebuilding import Source

_registry_lock = threading.Lock()


def is_own(module: str) -> bool:
    """Whether it is the script or notebook, or a source file that nothing installed."""
    package = module.partition(".")[0]
    if package in ("__main__", __package__):
        return package == "__main__"
    found = sys.modules.get(package)
    variables = object.__getattribute__(found, "__dict__") if isinstance(found, types.ModuleType) else {}
    file = variables.get("__file__")
    return _is_own_place(file, () if file else tuple(variables.get("__path__") or ()))


def is_own_class(value: object) -> bool:
    return isinstance(value, type) and isinstance(value.__module__, str) and is_own(value.__module__)


@contextmanager
def by_value() -> Iterator[None]:
    """Meanwhile, cloudpickle sends what they define, and not just its name."""
    with _registry_lock:
        registered = cloudpickle.list_registry_pickle_by_value() | {"__main__"}
        own = [module for name, module in list(sys.modules.items())
               if "." not in name and name not in registered and is_own(name) and module.__name__ == name]
        for module in own:
            cloudpickle.register_pickle_by_value(module)
        try:
            yield
        finally:
            for module in own:
                cloudpickle.unregister_pickle_by_value(module)


def imported_by(code: types.CodeType, package: str | None, found: dict[str, types.ModuleType | Source]) -> None:
    """Adds the own modules that it may import. One that this process hasn't run is left for the item to run."""
    for name in _imports(code, package):
        parent, _, _ = name.rpartition(".")
        if name in found or name == "__main__" or (parent and parent not in found):
            continue
        if name in sys.modules:
            if is_own(name):
                found[name] = sys.modules[name]
        elif source := _source(name, found.get(parent)):
            found[name] = source
            with suppress(SyntaxError):
                imported_by(compile(source.text, source.file, "exec"), name if source.folders else parent, found)


def _imports(body: types.CodeType, package: str | None) -> Iterator[str]:
    """Each follows its packages. A name that is taken from a module may be a module too."""
    for code in codes_in(body):
        if not {"import_module", "__import__"}.isdisjoint(code.co_names):
            for text in code.co_consts:
                if isinstance(text, str) and all(map(str.isidentifier, text.split("."))):
                    yield from _with_packages(text)
        steps = [step for step in dis.get_instructions(code) if step.opname != "EXTENDED_ARG"]
        for level, taken, step in zip(steps, steps[1:], steps[2:]):
            if step.opname == "IMPORT_NAME":
                with suppress(ImportError):
                    module = importlib.util.resolve_name("." * level.argval + step.argval, package)
                    yield from _with_packages(module)
                    yield from (f"{module}.{name}" for name in taken.argval or ())


def _with_packages(module: str) -> Iterator[str]:
    return itertools.accumulate(module.split("."), "{}.{}".format)


def _source(name: str, parent: types.ModuleType | Source | None) -> Source | None:
    if parent is None:
        spec = importlib.util.find_spec(name)
    else:
        # By its last name alone, since its package may not have been imported.
        within = parent.folders if isinstance(parent, Source) else list(getattr(parent, "__path__", []))
        spec = importlib.machinery.PathFinder.find_spec(name.rpartition(".")[2], within)
    if spec is None:
        return None
    # A plain folder's list would be looked up anew if it were iterated.
    folders = list(getattr(spec.submodule_search_locations, "_path", spec.submodule_search_locations) or ())
    if not _is_own_place(spec.origin, tuple(folders)):
        return None
    return Source(Path(spec.origin).read_bytes() if spec.origin else b"", spec.origin or "", folders)


@functools.cache
def _is_own_place(file: str | None, folders: tuple[str, ...]) -> bool:
    """A package with no __init__.py has only folders."""
    if not file:
        return (_are_own(Path(folder).parent for folder in folders)
                and any(any(Path(folder).rglob("*.py")) for folder in folders))
    path = Path(file)
    return path.suffix == ".py" and _are_own([path.parent.parent if path.name == "__init__.py" else path.parent])


def _are_own(folders: Iterable[Path]) -> bool:
    standard = Path(os.__file__).parent.resolve()
    return not any(folder.name.endswith("-packages") or folder.resolve() == standard or any(folder.glob("*.dist-info"))
                   for folder in folders)
