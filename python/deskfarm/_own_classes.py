"""Takes the user's own classes apart, so that a PC has them as they are here.

cloudpickle would sort their attributes, drop their slots and what they repeat of a parent, and run their hooks again.
"""

import abc
import datetime
import decimal
import enum
import types
from typing import Any

from . import _rebuilding
from ._own_modules import is_own_class

_AT_CREATION = ("__module__", "__slots__", "__orig_bases__")
_OF_THE_INTERPRETER = ("_abc_impl", "__annotate_func__")
_MEMBER_BASES = (object, int, float, complex, str, bytes, tuple, frozenset, decimal.Decimal,
                 datetime.date, datetime.datetime, datetime.time, datetime.timedelta)


def can_reduce(kind: Any) -> bool:
    """A TypedDict is made only by its own syntax, and so is a member of an Enum of lists."""
    if not is_own_class(kind) or type(kind).__name__ == "_TypedDictMeta":
        return False
    return not issubclass(kind, enum.Enum) or _native_base(kind) in _MEMBER_BASES


def is_member(value: object) -> bool:
    return issubclass(type(value), enum.Enum) and can_reduce(type(value))


def reduce(kind: Any, made: list[type], with_subclasses: bool) -> tuple[Any, ...]:
    """`made` is an empty list, and the same whenever this class is reduced."""
    meta: type = type(kind)
    installed_meta = next(each for each in meta.__mro__ if not is_own_class(each))
    start = {name: value for name, value in vars(kind).items()
             if name in _AT_CREATION or (name == "__dict__" and isinstance(value, property))}
    attributes = {name: value for name, value in vars(kind).items()
                  if name not in start and name not in _OF_THE_INTERPRETER and not _is_slot(value, kind)}
    hooked = list(filter(is_own_class, kind.__mro__[1:]))
    registered = [each() for each in getattr(abc, "_get_dump")(kind)[0]] if "_abc_impl" in vars(kind) else []
    subclasses, elders = [], []
    if with_subclasses:
        subclasses = _subclasses(kind)
        # They are listed in the order in which they were made.
        for siblings in map(_subclasses, filter(is_own_class, kind.__bases__)):
            elders += siblings[:siblings.index(kind)]
    start["__qualname__"] = kind.__qualname__
    return (_rebuilding.new_class, (made, meta, installed_meta, kind.__name__, kind.__bases__, start, hooked, elders),
            (installed_meta, attributes, list(filter(None, registered)), subclasses),
            None, None, _rebuilding.fill_class)


def reduce_member(member: Any) -> tuple[Any, ...]:
    base = _native_base(type(member))
    arguments = ()
    if base is not object:
        arguments = base.__getnewargs__(member) if hasattr(base, "__getnewargs__") else base.__reduce__(member)[1]
    return (_rebuilding.new_member, (type(member), base, arguments, member._name_), vars(member).copy(),
            None, None, _rebuilding.fill_member)


def _subclasses(kind: type) -> list[type]:
    return list(filter(is_own_class, type.__subclasses__(kind)))


def _native_base(kind: type) -> Any:
    """The first whose `__new__` isn't written in Python."""
    return next(base for base in kind.__mro__ if isinstance(vars(base).get("__new__"), types.BuiltinFunctionType))


def _is_slot(value: object, kind: type) -> bool:
    return isinstance(value, (types.MemberDescriptorType, types.GetSetDescriptorType)) and value.__objclass__ is kind
