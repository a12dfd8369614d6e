"""Does once, in the interpreter, what each of its forks would repeat: imports, and numba's compiling.

A fork must still give what a new process would. journal/simulations.md has what could differ.
"""

import gc
import importlib
import importlib.util
import inspect
import os
import pickle
import random
import sys
import types
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from typing import Any, NamedTuple

# Importing these leaves nothing that forks would share or lack, such as an open file, a thread or a native generator.
_LISTED = sys.stdlib_module_names | frozenset(
    "numpy scipy pandas statsmodels sklearn numba pyarrow patsy dateutil cloudpickle deskfarm".split())

_TWISTER_BYTES = 624 * 4


class Hints(NamedTuple):
    """What the client has seen in the function's code and values."""

    # The listed modules that loading it imports.
    modules: list[str]
    # Loading it imports no others, and runs none of the user's code.
    loads_ahead: bool
    # It may change what an import finds, or does.
    steers_imports: bool
    # The variables that it may assign.
    assigned: frozenset[str]


class _Lesson(NamedTuple):
    origins_by_module: dict[str, str]
    # A compiled function's place in the preloader's list, and the pickled types of its arguments.
    signatures: list[tuple[int, bytes]]


class Preloader:
    def __init__(self, hints: Hints) -> None:
        self._hints = hints
        self._tried: set[str] = set()
        self._entropy: set[int] = set()
        # The generators that the system has seeded, and so would seed otherwise in a new process.
        self._unseeded: dict[int, random.Random] = {id(_global_random()): _global_random()}
        self._seeded_state: Any = None
        self._unseeded_numpy: list[Any] = []
        self._compiled: list[Any] = []
        self._signatures: list[int] = []
        self._modules = len(sys.modules)

    @contextmanager
    def importing(self) -> Iterator[None]:
        """Notes the generators that packages make meanwhile, and the functions that numba may compile."""
        seed, urandom = random.Random.seed, os.urandom

        def noting_seed(generator: random.Random, a: Any = None, version: int = 2) -> None:
            seed(generator, a, version)
            if a is None:
                self._unseeded[id(generator)] = generator
            else:
                self._unseeded.pop(id(generator), None)

        def noting_urandom(size: int) -> bytes:
            drawn = urandom(size)
            self._entropy.add(int.from_bytes(drawn, "big"))
            return drawn

        def patch(seed_with: Any, urandom_with: Any) -> None:
            setattr(random.Random, "seed", seed_with)
            vars(random).update(seed=_global_random().seed, _urandom=urandom_with)

        patch(noting_seed, noting_urandom)
        gc.disable()
        try:
            yield
        finally:
            patch(seed, urandom)
            gc.enable()
        self._survey()

    def leave_as_they_are(self, shipped: list[object]) -> None:
        """Unpickling gives a generator the system's seed, and then its own state."""
        ids = set(map(id, shipped))
        self._unseeded = {key: each for key, each in self._unseeded.items() if key not in ids}
        self._unseeded_numpy = [each for each in self._unseeded_numpy if id(each) not in ids]

    def import_ahead(self, modules: Iterable[str]) -> None:
        with self.importing():
            for name in modules:
                # The fork that needs it will fail too, and say why.
                with suppress(BaseException):
                    importlib.import_module(name)

    def reseed(self) -> None:
        """In a fork, where Python has already reseeded its global generator."""
        if self._seeded_state:
            random.setstate(self._seeded_state)
        for generator in self._unseeded.values():
            if generator is not _global_random():
                generator.seed()
        numpy = sys.modules.get("numpy.random")
        for each in self._unseeded_numpy if numpy else ():
            assert numpy
            if isinstance(each, numpy.SeedSequence):
                each.__init__(spawn_key=each.spawn_key, pool_size=each.pool_size)
            elif isinstance(each, numpy.MT19937):
                # Its constructor takes as long as a fork.
                key = sys.modules["numpy"].frombuffer(os.urandom(_TWISTER_BYTES), "uint32")
                each.state = {"bit_generator": "MT19937", "state": {"key": key.tolist(), "pos": 624}}
            else:
                each.state = type(each)().state

    def lesson(self) -> _Lesson | None:
        """In a fork: what it has had to do for itself, and the interpreter may do for the next."""
        origins = {}
        if len(sys.modules) != self._modules and not self._hints.steers_imports:
            origins = {name: spec.origin for name, module in list(sys.modules.items()) if name not in self._tried
                       and is_listed(name) and (spec := _spec(module)) and spec.name == name and spec.origin}
        signatures = []
        for place, (function, known) in enumerate(zip(self._compiled, self._signatures)):
            for arguments in [] if has_numba_threads() else list(function.overloads)[known:]:
                with suppress(Exception):
                    signatures.append((place, pickle.dumps(arguments)))
        return _Lesson(origins, signatures) if origins or signatures else None

    def learn(self, lesson: _Lesson) -> None:
        origins = lesson.origins_by_module
        self._tried.update(origins)
        elsewhere = {name for name, origin in origins.items() if "." not in name and not _is_found_at(name, origin)}
        self.import_ahead(name for name in origins if name.partition(".")[0] not in elsewhere)
        with self.importing():
            for place, arguments in lesson.signatures:
                with suppress(Exception):
                    self._compiled[place].compile(pickle.loads(arguments))

    def _survey(self) -> None:
        """Of the objects that are new since the last. They are then frozen, so that no fork copies them to collect."""
        numpy = sys.modules.get("numpy.random")
        numba = sys.modules.get("numba.core.dispatcher")
        seeds = (numpy.SeedSequence, numpy.BitGenerator) if numpy else ()
        kinds = (*seeds, *([numba.Dispatcher] if numba else []))
        for each in [each for each in gc.get_objects() if issubclass(type(each), kinds)] if kinds else ():
            if isinstance(each, seeds):
                self._unseeded_numpy.append(each)
            elif not each.py_func.__module__.startswith("numba.") and not self._reads_assigned(each, set()):
                self._compiled.append(each)
        self._unseeded_numpy = list(filter(self._has_systems_seed, self._unseeded_numpy))
        self._seeded_state = None if id(_global_random()) in self._unseeded else random.getstate()
        self._signatures = [len(function.overloads) for function in self._compiled]
        self._tried.update(sys.modules)
        self._modules = len(sys.modules)
        gc.freeze()

    def _has_systems_seed(self, seed_or_bits: Any) -> bool:
        entropy = getattr(getattr(seed_or_bits, "_seed_seq", seed_or_bits), "entropy", None)
        return isinstance(entropy, int) and entropy in self._entropy

    def _reads_assigned(self, compiled: Any, seen: set[int]) -> bool:
        """numba takes a global's value when it compiles, and an item may have set another by then."""
        seen.add(id(compiled))
        names = {name for code in codes_in(compiled.py_func.__code__) for name in code.co_names}
        scopes = [compiled.py_func.__globals__]
        scopes += [vars(each) for each in map(scopes[0].get, names) if _is_shipped_module(each)]
        read = [(name, scope[name]) for scope in scopes for name in names & scope.keys()]
        read += zip(compiled.py_func.__code__.co_freevars, inspect.getclosurevars(compiled.py_func).nonlocals.values())
        return any(name in self._hints.assigned
                   or (type(value) is type(compiled) and id(value) not in seen and self._reads_assigned(value, seen))
                   for name, value in read)


def is_listed(module: str) -> bool:
    return module.partition(".")[0] in _LISTED


def has_numba_threads() -> bool:
    """Compiling a parallel function starts them, and they kill a fork that uses them."""
    return bool(getattr(sys.modules.get("numba.np.ufunc.parallel"), "_is_initialized", False))


def codes_in(code: types.CodeType) -> Iterator[types.CodeType]:
    yield code
    for constant in code.co_consts:
        if isinstance(constant, types.CodeType):
            yield from codes_in(constant)


def _global_random() -> Any:
    return getattr(random.random, "__self__")


def _spec(module: object) -> Any:
    """Without waking a lazy module."""
    return object.__getattribute__(module, "__dict__").get("__spec__") if isinstance(module, types.ModuleType) else None


def _is_shipped_module(value: object) -> bool:
    return isinstance(value, types.ModuleType) and _spec(value) is None


def _is_found_at(name: str, origin: str) -> bool:
    spec = importlib.util.find_spec(name)
    return spec is not None and spec.origin == origin
