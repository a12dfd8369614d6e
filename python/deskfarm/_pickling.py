"""Pickles a call and its shares of items, so that a task has one copy of each module, class and variable."""

import decimal
import functools
import io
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

from . import _task
from ._errors import ProgrammingError

_CACHED_FUNCTION = type(functools.cache(abs))
_DISPATCHING_CODE = getattr(functools.singledispatch(abs), "__code__")

_registry_lock = threading.Lock()


def members(call: _task.Call, shares: Sequence[object], classes: list[type]) -> dict[str, bytes]:
    """The shipment's pickles. The user's own classes in them are added to `classes`."""
    with _own_modules_by_value():
        common = _Common(classes)
        if shares:
            trial = _Pickler(common)
            trial.dump(call)
            common.of_call = trial.memo.copy()
            # Such a seed is then watched, as the call's own are.
            common.of_call.update(_seeds_of_several(shares))
        made = {}
        generators: list[object] = []
        for number, share in enumerate(shares):
            pickler = _SharePickler(common)
            pickler.dump(share)
            made[f"share/{number}"] = pickler.file.getvalue()
            # Items may share a seed, as long as none spawns from it.
            generators += filter(_is_generator, pickler.generators)
        if len(set(map(id, generators))) < len(generators):
            raise ProgrammingError("Several items hold one random generator, so they would draw the same numbers."
                                   " Give each its own, as by rng.spawn(n).")
        whole = _Pickler(common)
        whole.dump((call, common.objects, common.variables, decimal.getcontext()))
        whole.dump((list(classes), *_watched(whole.generators, shares)))
        return made | {"call": whole.file.getvalue()}


def _watched(generators: list[object], shares: Sequence[object]) -> tuple[list[object], list[object]]:
    """Those that no task may draw from, and those that only one may: seeds, and what one share's items hold."""
    holders = Counter(map(id, _held_by(shares if generators else ())))
    for_none: list[object] = []
    for_one: list[object] = []
    for each in generators:
        (for_one if shares and (_is_seed(each) or holders[id(each)] == 1) else for_none).append(each)
    return for_none, for_one


def _seeds_of_several(shares: Sequence[object]) -> dict[int, object]:
    seeds = list(filter(_is_seed, _held_by(shares if "numpy.random" in sys.modules else ())))
    holders = Counter(map(id, seeds))
    return {id(seed): seed for seed in seeds if holders[id(seed)] > 1}


def _held_by(shares: Sequence[object]) -> list[object]:
    """Generators and seeds, once for each share that holds them."""
    held: list[object] = []
    for share in shares:
        pickler = _Pickler(_Common([]))
        pickler.dump(share)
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
    """What shares refer to by number. It is pickled with the call."""

    def __init__(self, classes: list[type]) -> None:
        self.classes = classes
        self.of_call: dict[int, object] = {}
        self.objects: list[object] = []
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

    def reducer_override(self, value: Any) -> Any:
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
            return _task.function_in, (self.common.namespace(value.__globals__), make, code, *arguments), *state
        return reduced


class _SharePickler(_Pickler):
    def persistent_id(self, value: object) -> int | None:
        if isinstance(value, (int, float, str, bytes, tuple)):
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
