"""Pickles a call and its items, so that an item has one copy of each module, class and variable."""

import dataclasses
import decimal
import functools
import io
import pickle
import random
import sys
import types
from collections import Counter
from collections.abc import Callable, Sequence
from typing import Any

import cloudpickle  # type: ignore[import]

from . import _own_classes, _own_modules, _rebuilding, _task, _views
from ._errors import ProgrammingError
from ._inspection import Sightings
from ._own_modules import is_own, is_own_class
from ._preloading import codes_in

_PLAIN = (int, float, str, bytes)
_SMALL_LENGTH = 100
_CACHED_FUNCTION = type(functools.cache(abs))
_DISPATCHING_CODE = getattr(functools.singledispatch(abs), "__code__")


def members(call: _task.Call, items: Sequence[object], shares: int, classes: list[type]) -> dict[str, bytes]:
    """The shipment's pickles. The user's own classes in them are added to `classes`."""
    with _own_modules.by_value():
        common = _Common()
        made = _members(call, items, shares, common)
        # Only a first pass shows whether the code asks for subclasses, and which arrays overlap.
        if "__subclasses__" in common.seen.names():
            common = _Common(with_subclasses=True)
            made = _members(call, items, shares, common)
        if views := _views.shared_memory(each for key, each in common.arrays.items() if key not in common.of_pandas):
            common = _Common(common.with_subclasses, views)
            made = _members(call, items, shares, common)
        classes += common.classes
        return made


def _members(call: _task.Call, items: Sequence[object], shares: int, common: "_Common") -> dict[str, bytes]:
    made = {}
    if items:
        common.of_call = _sent_once(call, items, common.with_subclasses)
        made["items"] = _task.ItemTable.pack([_pickled(item, common) for item in items], shares)
    whole = _Pickler(common)
    whole.dump((call, common.objects, common.variables, decimal.getcontext()))
    whole.dump_reached()
    whole.dump((list(common.classes), *_watched(whole.generators, items)))
    hints = common.seen.hints(["pyarrow"] * (not items))
    return made | {"call": whole.file.getvalue(), "hints": pickle.dumps(hints)}


def _pickled(item: object, common: "_Common") -> bytes:
    if type(item) in _PLAIN and id(item) not in common.of_call:
        return pickle.dumps(item)
    pickler = _ItemPickler(common)
    pickler.dump(item)
    return pickler.file.getvalue()


def _sent_once(call: _task.Call, items: Sequence[object], with_subclasses: bool) -> dict[int, object]:
    """By their ids: the objects of the call, those that several items hold, and all that these refer to."""
    trial = _Pickler(_Common(with_subclasses))
    trial.dump(call)
    trial.dump_reached()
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
        pickler = _Pickler(_Common())
        pickler.dump(item)
        held += pickler.generators
    return held


class _Namespace:
    """Becomes the module that holds one set of globals."""

    def __init__(self, variables: dict[str, Any]) -> None:
        self.variables = variables

    def __reduce__(self) -> tuple[Any, ...]:
        known = self.all()
        names = known.keys() & {"__name__", "__package__", "__path__", "__file__"}
        return _rebuilding.new_module, ({name: known[name] for name in sorted(names)},)

    def all(self) -> dict[str, object]:
        """But for what only this PC's importer can use."""
        return {name: list(value) if name == "__path__" else value for name, value in self.variables.items()
                if name not in ("__builtins__", "__loader__", "__spec__")}


class _Cell:
    """Becomes an empty cell, for all the functions that share a variable. cloudpickle fills it."""

    def __init__(self, cell: object) -> None:
        self.cell = cell

    def __reduce__(self) -> tuple[Any, ...]:
        return _rebuilding.new_cell, ()


class _Step:
    """A call that loading makes."""

    def __init__(self, function: Callable[..., object], *arguments: object) -> None:
        self._call = function, arguments

    def __reduce__(self) -> tuple[Any, ...]:
        return self._call


class _AllVariables:
    """Sets them as it is loaded."""

    def __init__(self, namespace: _Namespace) -> None:
        self._namespace = namespace

    def __reduce__(self) -> tuple[Any, ...]:
        travelling = {name: _or_left_behind(name, value) for name, value in self._namespace.all().items()}
        return _rebuilding.set_variables, (self._namespace, travelling)


class _Common:
    """What items refer to by number. It is pickled with the call."""

    def __init__(self, with_subclasses: bool = False, views: dict[int, _views.Memory] | None = None) -> None:
        self.with_subclasses = with_subclasses
        self.views = views or {}
        self.arrays: dict[int, object] = {}
        # pandas copies these before it writes to them, as long as it knows that they are shared.
        self.of_pandas: dict[int, object] = {}
        self.classes: dict[type, list[type]] = {}
        self.of_call: dict[int, object] = {}
        self.objects: list[object] = []
        self.seen = Sightings()
        self.variables: dict[_Namespace, dict[str, object]] = {}
        # For what the code reaches only as it runs, and not yet pickled.
        self.steps: list[object] = []
        self._imported: dict[str, types.ModuleType | _rebuilding.Source] = {}
        self._searched: set[_Namespace] = set()
        self._numbers: dict[int, int] = {}
        self._namespaces: dict[int, _Namespace] = {}
        self._cells: dict[int, _Cell] = {}

    def number(self, value: object) -> int:
        if id(value) not in self._numbers:
            self._numbers[id(value)] = len(self.objects)
            self.objects.append(value)
        return self._numbers[id(value)]

    def namespace(self, variables: dict[str, Any]) -> _Namespace:
        return self._namespaces.setdefault(id(variables), _Namespace(variables))

    def cell(self, cell: object) -> _Cell:
        return self._cells.setdefault(id(cell), _Cell(cell))

    def note_code(self, code: types.CodeType, variables: dict[str, Any]) -> None:
        """It may import own modules, or look among its module's variables without naming them."""
        if code in self.seen.codes:
            return
        self.seen.codes.add(code)
        known = len(self._imported)
        _own_modules.imported_by(code, variables.get("__package__"), self._imported)
        self.steps += [_Step(_rebuilding.make_importable, *each) for each in list(self._imported.items())[known:]]
        names = {name for each in codes_in(code) for name in each.co_names}
        finds_module = {"modules", "__name__"} <= names
        namespace, name = self.namespace(variables), variables.get("__name__", "")
        if finds_module and is_own(name):
            self.steps.append(_Step(_rebuilding.make_importable, name, namespace))
        if (finds_module or "globals" in names) and is_own(name) and namespace not in self._searched:
            self._searched.add(namespace)
            self.steps.append(_AllVariables(namespace))


class _Pickler(cloudpickle.Pickler):  # type: ignore[misc]
    """Keeps together what cloudpickle would part. Notes the user's own classes, and random generators."""

    def __init__(self, common: _Common) -> None:
        self.file = io.BytesIO()
        super().__init__(self.file)
        self.common = common
        self.generators: list[object] = []

    def dump_reached(self) -> None:
        """Lists of steps, of which the last is empty."""
        while steps := self.common.steps:
            self.common.steps = []
            self.dump(steps)
        self.dump([])

    def reducer_override(self, value: Any) -> Any:
        common = self.common
        common.seen.note(value)
        for module in _task.RANDOM_MODULES:
            # As after `from random import gauss`. A copy would give every task the same draws.
            if module in sys.modules and value is _task.global_generator(module):
                return _task.global_generator, (module,)
        if _is_generator(value) or _is_seed(value):
            self.generators.append(value)
        elif value is dataclasses.MISSING:
            # By name, since a copy would pass for a field's default.
            return "MISSING"
        elif is_own_class(value):
            made = common.classes.setdefault(value, [])
            if _own_classes.can_reduce(value):
                return _own_classes.reduce(value, made, common.with_subclasses)
        elif _own_classes.is_member(value):
            return _own_classes.reduce_member(value)
        elif _is_own_module(value):
            namespace = common.namespace(vars(value))
            # The script has the connection, so only what its functions name is sent.
            state = {} if value.__name__ == "__main__" else namespace.all()
            return _rebuilding.same, (namespace,), state, None, None, _rebuilding.set_variables
        elif _is_own_cached_function(value):
            return _rebuilding.cached, (value.__wrapped__, value.cache_parameters())
        elif _is_own_dispatcher(value):
            registry = dict(value.registry)
            return functools.singledispatch, (value.__wrapped__,), registry, None, None, _rebuilding.register
        elif type(value) is getattr(sys.modules.get("numba.core.serialize"), "_CustomPickled", None):
            # numba would pickle a compiled function by itself, with its own copy of every variable.
            return type(value), (value.ctor, value.states)
        elif _views.is_array(value):
            common.arrays[id(value)] = value
            if id(value) in common.views:
                return common.views[id(value)].reduce_view(value)
        elif type(value).__module__.partition(".")[0] == "pandas" and not callable(value):
            parts = value.__reduce_ex__(self.proto)
            common.of_pandas.update((id(array), array) for array in _views.arrays_in(parts))
            return parts
        reduced = super().reducer_override(value)
        if isinstance(value, types.FunctionType) and reduced is not NotImplemented:
            make, (code, _, name, defaults, _), *state = reduced
            common.note_code(code, value.__globals__)
            cells = tuple(map(common.cell, value.__closure__ or ())) or None
            namespace = common.namespace(value.__globals__)
            return _rebuilding.function_in, (namespace, make, code, name, defaults, cells), *state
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
        is_definition = (is_own_class(value) or _own_classes.is_member(value) or _is_own_module(value)
                         or _is_own_cached_function(value) or _is_own_dispatcher(value)
                         or isinstance(value, (_Namespace, _views.Memory)))
        is_calls = id(value.cell if isinstance(value, _Cell) else value) in self.common.of_call
        return self.common.number(value) if is_definition or is_calls else None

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


def _or_left_behind(name: str, value: object) -> object:
    try:
        if not isinstance(value, (type, types.FunctionType, types.ModuleType)):
            _Pickler(_Common()).dump(value)
        return value
    except (TypeError, pickle.PicklingError):
        return _rebuilding.LeftBehind(name, dir(value))


def _is_generator(value: object) -> bool:
    numpy = sys.modules.get("numpy.random")
    return isinstance(value, (random.Random, numpy.RandomState, numpy.Generator) if numpy else random.Random)


def _is_seed(value: object) -> bool:
    numpy = sys.modules.get("numpy.random")
    return isinstance(value, (numpy.SeedSequence, numpy.BitGenerator) if numpy else ())


def _is_own_module(value: object) -> bool:
    return isinstance(value, types.ModuleType) and is_own(value.__name__)


def _is_own_cached_function(value: object) -> bool:
    return isinstance(value, _CACHED_FUNCTION) and is_own(value.__module__)


def _is_own_dispatcher(value: object) -> bool:
    return isinstance(value, types.FunctionType) and value.__code__ is _DISPATCHING_CODE and is_own(value.__module__)
