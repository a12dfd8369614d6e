"""Pickles a call and its items, so that an item has one copy of each module, class and variable."""

import decimal
import functools
import io
import pickle
import random
import sys
import threading
import types
from collections import Counter
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import cloudpickle  # type: ignore[import]

from . import _results, _task
from ._errors import ProgrammingError
from ._inspection import Sightings

_PLAIN = (int, float, str, bytes)
_SMALL_LENGTH = 100
_CACHED_FUNCTION = type(functools.cache(abs))
_DISPATCHING_CODE = getattr(functools.singledispatch(abs), "__code__")

_registry_lock = threading.Lock()


def members(call: _task.Call, items: Sequence[object], shares: int, classes: list[type]) -> dict[str, bytes]:
    """The shipment's pickles. The user's own classes in them are added to `classes`."""
    with _own_modules_by_value():
        common = _Common(classes)
        made = {}
        if items:
            common.of_call = _sent_once(call, items)
            made["items"] = _task.ItemTable.pack([_pickled(item, common) for item in items], shares)
        whole = _Pickler(common)
        whole.dump((call, common.objects, common.variables, decimal.getcontext()))
        whole.dump((list(classes), *_watched(whole.generators, items)))
        hints = common.seen.hints(call.function, ["pyarrow"] * (not items), loads_late=whole.has_polars)
        return made | {"call": whole.file.getvalue(), "hints": pickle.dumps(hints)}


def _pickled(item: object, common: "_Common") -> bytes:
    if type(item) in _PLAIN and id(item) not in common.of_call:
        return pickle.dumps(item)
    pickler = _ItemPickler(common)
    pickler.dump(item)
    return pickler.file.getvalue()


def _sent_once(call: _task.Call, items: Sequence[object]) -> dict[int, object]:
    """By their ids: the objects of the call, those that several items hold, and all that these refer to."""
    trial = _Pickler(_Common([]))
    trial.dump(call)
    of_call = len(trial.generators)
    seen: dict[int, object] = {}
    several: dict[int, object] = {}
    for item in items:
        if not _is_small(item):
            _Census(trial, seen, several).dump(item)
    trial.dump(list(several.values()))
    if any(map(_is_generator, trial.generators[of_call:])):
        raise ProgrammingError("Several items hold one random generator, so they would draw the same numbers."
                               " Give each its own, as by rng.spawn(n).")
    return dict(trial.memo.copy())


def _watched(generators: list[object], items: Sequence[object]) -> tuple[list[object], list[object]]:
    """Those that no item may draw from, and those that only one may: seeds, and what one item holds."""
    holders = Counter(map(id, _held_by(items if any(map(_is_generator, generators)) else ())))
    for_none: list[object] = []
    for_one: list[object] = []
    for each in generators:
        (for_one if items and (_is_seed(each) or holders[id(each)] == 1) else for_none).append(each)
    return for_none, for_one


def _held_by(items: Sequence[object]) -> list[object]:
    """Generators and seeds, once for each item that holds them."""
    held: list[object] = []
    for item in items:
        pickler = _Pickler(_Common([]))
        pickler.dump(item)
        held += pickler.generators
    return held


class _Namespace:
    """Becomes the module that holds one set of globals."""

    def __init__(self, variables: dict[str, Any]) -> None:
        self.variables = variables

    def __reduce__(self) -> tuple[Any, ...]:
        names = self.variables.keys() & {"__name__", "__package__", "__path__", "__file__"}
        return _task.new_module, ({name: self.variables[name] for name in sorted(names)},)


class _Common:
    """What items refer to by number. It is pickled with the call."""

    def __init__(self, classes: list[type]) -> None:
        self.classes = classes
        self.of_call: dict[int, object] = {}
        self.objects: list[object] = []
        self.seen = Sightings()
        self.variables: dict[_Namespace, dict[str, object]] = {}
        self._numbers: dict[int, int] = {}
        self._namespaces: dict[int, _Namespace] = {}

    def number(self, value: object) -> int:
        if id(value) not in self._numbers:
            self._numbers[id(value)] = len(self.objects)
            self.objects.append(value)
        return self._numbers[id(value)]

    def namespace(self, variables: dict[str, Any]) -> _Namespace:
        return self._namespaces.setdefault(id(variables), _Namespace(variables))


class _Pickler(cloudpickle.Pickler):  # type: ignore[misc]
    """Gives a module and its functions the same globals. Notes the user's own classes, and random generators."""

    def __init__(self, common: _Common) -> None:
        self.file = io.BytesIO()
        super().__init__(self.file)
        self.common = common
        self.generators: list[object] = []
        self.has_polars = False

    def reducer_override(self, value: Any) -> Any:
        self.has_polars |= type(value).__module__.startswith("polars.")
        self.common.seen.note(value, _is_own)
        if _is_own_class(value) and value not in self.common.classes:
            self.common.classes.append(value)
        for module in _task.RANDOM_MODULES:
            # As after `from random import gauss`. A copy would give every task the same draws.
            if module in sys.modules and value is _task.global_generator(module):
                return _task.global_generator, (module,)
        if _is_generator(value) or _is_seed(value):
            self.generators.append(value)
        elif _is_own_module(value):
            # The script has the connection, so only what its functions name is sent.
            state = {} if value.__name__ == "__main__" else vars(value).copy()
            state.pop("__builtins__", None)
            return _task.same, (self.common.namespace(vars(value)),), state, None, None, _task.set_variables
        elif _is_own_cached_function(value):
            return _task.cached, (value.__wrapped__, value.cache_parameters())
        elif _is_own_dispatcher(value):
            return functools.singledispatch, (value.__wrapped__,), dict(value.registry), None, None, _task.register
        reduced = super().reducer_override(value)
        if isinstance(value, types.FunctionType) and reduced is not NotImplemented:
            make, (code, _, *arguments), *state = reduced
            self.common.seen.codes.add(code)
            return _task.function_in, (self.common.namespace(value.__globals__), make, code, *arguments), *state
        return reduced


class _Census(_Pickler):
    """Adds to `several` what this item holds and an earlier one has held."""

    def __init__(self, of_call: _Pickler, seen: dict[int, object], several: dict[int, object]) -> None:
        super().__init__(of_call.common)
        self._seen = seen
        self._several = several
        self._own: set[int] = set()

    def persistent_id(self, value: object) -> int | None:
        if _is_small(value) or id(value) in self._own:
            return None
        if id(value) in self._seen:
            self._several[id(value)] = value
            return 0
        # It is kept, so that no other gets its id.
        self._seen[id(value)] = value
        self._own.add(id(value))
        return None


class _ItemPickler(_Pickler):
    def persistent_id(self, value: object) -> int | None:
        if _is_small(value):
            return None
        is_definition = _is_own_class(value) or _is_own_module(value) or _is_own_cached_function(value)
        is_definition = is_definition or _is_own_dispatcher(value)
        is_calls = id(value) in self.common.of_call
        return self.common.number(value) if is_definition or is_calls or isinstance(value, _Namespace) else None

    def reducer_override(self, value: Any) -> Any:
        reduced = super().reducer_override(value)
        if isinstance(value, types.FunctionType) and reduced is not NotImplemented:
            variables = reduced[2][1]["__globals__"]
            self.common.variables.setdefault(self.common.namespace(value.__globals__), {}).update(variables)
            variables.clear()
        return reduced


def _is_small(value: Any) -> bool:
    """And immutable, so that a copy does as well."""
    return value is None or type(value) in (int, float, bool) or (
        type(value) in (str, bytes, tuple) and len(value) < _SMALL_LENGTH and (
            type(value) is not tuple or all(map(_is_small, value))))


def own_class(_: int, module: str, name: str, fields: tuple[str, ...] | None) -> type:
    """For stored results: the class of that name, if it is the user's own and this process has it."""
    found: object = sys.modules.get(module)
    for part in name.split("."):
        found = getattr(found, "__dict__", {}).get(part)
    return found if isinstance(found, type) and _is_own_class(found) else _results.stand_in(module, name, fields)


def _is_generator(value: object) -> bool:
    numpy = sys.modules.get("numpy.random")
    return isinstance(value, (random.Random, numpy.RandomState, numpy.Generator) if numpy else random.Random)


def _is_seed(value: object) -> bool:
    numpy = sys.modules.get("numpy.random")
    return isinstance(value, (numpy.SeedSequence, numpy.BitGenerator) if numpy else ())


def _is_own_class(value: object) -> bool:
    return isinstance(value, type) and _is_own(value.__module__)


def _is_own_module(value: object) -> bool:
    return isinstance(value, types.ModuleType) and _is_own(value.__name__)


def _is_own_cached_function(value: object) -> bool:
    return isinstance(value, _CACHED_FUNCTION) and _is_own(value.__module__)


def _is_own_dispatcher(value: object) -> bool:
    return isinstance(value, types.FunctionType) and value.__code__ is _DISPATCHING_CODE and _is_own(value.__module__)


@contextmanager
def _own_modules_by_value() -> Iterator[None]:
    with _registry_lock:
        registered = cloudpickle.list_registry_pickle_by_value() | {"__main__"}
        own = [module for name, module in list(sys.modules.items())
               if "." not in name and name not in registered and _is_own(name) and module.__name__ == name]
        for module in own:
            cloudpickle.register_pickle_by_value(module)
        try:
            yield
        finally:
            for module in own:
                cloudpickle.unregister_pickle_by_value(module)


@functools.cache
def _is_own(module: str) -> bool:
    """Whether it is the script or notebook, or a source file that nothing installed."""
    package = module.partition(".")[0]
    if package == "__main__":
        return True
    file = Path(getattr(sys.modules.get(package), "__file__", None) or "")
    if package in sys.stdlib_module_names or package == __package__ or file.suffix != ".py":
        return False
    folder = file.parent.parent if file.name == "__init__.py" else file.parent
    return not folder.name.endswith("-packages") and not any(folder.glob("*.dist-info"))
