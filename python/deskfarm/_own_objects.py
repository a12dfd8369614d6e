"""Objects of the user's own classes in results, and the stand-ins for classes that a reader lacks.

An object goes as its plain value and its attributes, by name. So no constructor changes it on the way, and it means
the same without its class.
"""

import collections
import dataclasses
import datetime
import decimal
import enum
import fractions
import functools
import reprlib
import types
from collections.abc import Iterable
from contextlib import suppress
from typing import Any, NamedTuple

BUILDERS = "_new _fill _member"

_VALUES: list[type] = [int, float, complex, str, bytes, tuple, frozenset]
_CONTAINERS: list[type] = [list, dict, set]
# These pickle their subclasses themselves.
_OTHERS: list[type] = [
    collections.Counter, collections.OrderedDict, collections.defaultdict, collections.deque, bytearray,
    datetime.datetime, datetime.date, datetime.time, datetime.timedelta, decimal.Decimal, fractions.Fraction]
_BASES: dict[str, Any] = {base.__name__: base for base in [*_VALUES, *_CONTAINERS, *_OTHERS, object]}
_PICKLING = ("__reduce__", "__reduce_ex__", "__getstate__", "__setstate__")


class Shape(NamedTuple):
    """What a result says of a class. Release 0.6.0 stored only the first three."""

    module: str
    name: str
    # Of a named tuple.
    fields: tuple[str, ...] | None
    base: str | None = None
    is_enum: bool = False
    hashes_by_identity: bool = False
    data_fields: tuple[str, ...] = ()

    @staticmethod
    def of(kind: Any) -> "Shape":
        return Shape(
            kind.__module__, kind.__qualname__, getattr(kind, "_fields", None) if issubclass(kind, tuple) else None,
            _base(kind).__name__, issubclass(kind, enum.Enum), kind.__hash__ is object.__hash__,
            tuple(field.name for field in dataclasses.fields(kind)) if dataclasses.is_dataclass(kind) else ())

    def fits(self, kind: type) -> bool:
        """Whether values of the stored class mean the same in this one."""
        now = Shape.of(kind)
        return self.fields == now.fields and (self.base is None or (
            (self.base, self.is_enum) == (now.base, now.is_enum) and set(self.data_fields) <= set(now.data_fields)))


def reduce(value: Any) -> Any:
    kind = type(value)
    if isinstance(value, enum.Enum):
        return _member, (kind, value.name, value.value)
    base = _base(kind)
    pickles_itself = any(name in vars(each) and getattr(vars(each)[name], "__module__", "") != "dataclasses"
                         for each in kind.__mro__ if each not in _BASES.values() for name in _PICKLING)
    is_native = base is object and any(
        isinstance(vars(each).get("__new__"), types.BuiltinFunctionType) for each in kind.__mro__[:-1])
    if pickles_itself or is_native or base in _OTHERS:
        return NotImplemented
    arguments: tuple[object, ...] = ()
    if base in _VALUES:
        arguments = (list(frozenset.__iter__(value)),) if base is frozenset else base.__getnewargs__(value)
    content = list(dict.items(value) if base is dict else base.__iter__(value)) if base in _CONTAINERS else None
    return _new, (kind, arguments), (content, _attributes(value)), None, None, _fill


@functools.cache
def stand_in(shape: Shape) -> type:
    short = shape.name.rpartition(".")[2]
    base = _BASES[shape.base or "object"] if shape.fields is None else _named_tuple(short, shape.fields)
    members: dict[str, object] = {"__hash__": object.__hash__} if shape.hashes_by_identity else {}
    return type(short, (_Fields,) if base is object else (_Attributes, base), members)


def _named_tuple(name: str, fields: tuple[str, ...]) -> type:
    return collections.namedtuple(name, fields, rename=True)


class _Attributes:
    def __setstate__(self, state: Any) -> None:
        """A class's own `__getstate__` may have given anything."""
        parts = state if type(state) is tuple and len(state) == 2 else [state]
        if all(part is None or (type(part) is dict and all(type(name) is str for name in part)) for part in parts):
            for part in parts:
                vars(self).update(part or {})
        else:
            vars(self)["state"] = state


class _Fields(_Attributes):
    """Whatever a pickle gives it is kept, as `args`, `items` or `state` if it has no name."""

    def __new__(cls, *args: object, **named: object) -> "_Fields":
        made = super().__new__(cls)
        vars(made).update({"args": args} if args else {}, **named)
        return made

    def __setitem__(self, key: object, value: object) -> None:
        vars(self).setdefault("items", {})[key] = value

    def append(self, value: object) -> None:
        self.extend([value])

    def extend(self, values: Iterable[object]) -> None:
        vars(self).setdefault("items", []).extend(values)

    def __eq__(self, other: object) -> bool:
        return type(other) is type(self) and vars(self) == vars(other)

    def __hash__(self) -> int:
        try:
            return hash(frozenset(vars(self).items()))
        except TypeError:
            return 0

    @reprlib.recursive_repr()
    def __repr__(self) -> str:
        return type(self).__name__ + repr(types.SimpleNamespace(**vars(self))).removeprefix("namespace")


def _base(kind: type) -> Any:
    return next(each for each in kind.__mro__ if each in _BASES.values())


def _attributes(value: object) -> dict[str, object]:
    attributes = {}
    with suppress(AttributeError):
        attributes.update(object.__getattribute__(value, "__dict__"))
    for kind in type(value).__mro__:
        for name, slot in vars(kind).items() if "__slots__" in vars(kind) else ():
            if isinstance(slot, types.MemberDescriptorType):
                with suppress(AttributeError):
                    attributes[name] = slot.__get__(value)
    # A generic class notes its arguments there.
    attributes.pop("__orig_class__", None)
    return attributes


def _new(kind: type, arguments: tuple[object, ...]) -> object:
    return _base(kind).__new__(kind, *arguments)


def _fill(made: Any, state: tuple[list[Any] | None, dict[str, object]]) -> None:
    content, attributes = state
    if content is not None:
        _base(type(made)).__init__(made, content)
    for name, value in attributes.items():
        slot = getattr(type(made), name, None)
        if isinstance(slot, types.MemberDescriptorType) and "__slots__" in vars(slot.__objclass__):
            slot.__set__(made, value)
        else:
            object.__getattribute__(made, "__dict__")[name] = value


def _member(kind: Any, name: str | None, value: object) -> object:
    if issubclass(kind, enum.Enum):
        if name in kind.__members__:
            return kind[name]
        # Several flags.
        with suppress(ValueError):
            if kind(value).name == name:
                return kind(value)
        kind = stand_in(Shape.of(kind))
    member = _new(kind, (value,) if _base(kind) in _VALUES else ()) if _base(kind) not in _OTHERS else _Fields()
    vars(member).update(name=name, value=value)
    return member
