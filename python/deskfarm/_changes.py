"""Statements that make, change or drop a table."""

import re
from collections.abc import Generator, Mapping
from typing import TYPE_CHECKING, Any

import pyarrow as pa  # type: ignore[import]

from ._query import Query

if TYPE_CHECKING:
    from ._connection import Connection

_QUOTED = re.compile(r"""--[^\r\n]*|/\*.*?\*/|\b[eE]'(?:[^'\\]|\\.)*'|'[^']*'|"[^"]*"|(\$\w*\$).*?\1""", re.DOTALL)
_CHANGE = re.compile(r"[\s\ufeff]*(with\b.*\)\s*)?(create|drop|insert|update|delete|merge|truncate)\b",
                     re.DOTALL | re.IGNORECASE)


def is_change(statement: str) -> bool:
    return _CHANGE.match(_QUOTED.sub(" ", statement)) is not None


class Change(Query):
    """A statement that has run, once. Its answer is its rowcount: how many rows it changed."""

    def __init__(self, farm: "Connection", request: Mapping[str, object]) -> None:
        super().__init__(farm, request)
        self._answer = list(super().batches())
        self.rowcount: int = pa.Table.from_batches(self._answer)[0][0].as_py()

    def __repr__(self) -> str:
        return f"<deskfarm.Change of {self.rowcount} rows>"

    def batches(self) -> Generator[Any, None, None]:
        yield from self._answer
