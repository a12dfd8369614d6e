"""Statements that make, change or drop a table."""

import re
from collections.abc import Generator, Mapping
from typing import TYPE_CHECKING, Any

import pyarrow as pa  # type: ignore[import]

from ._query import Query

if TYPE_CHECKING:
    from ._connection import Connection

_QUOTED_OR_COMMENT = re.compile(
    r"""--[^\r\n]*|/\*|\b[eE]'(?:[^'\\]|\\.|'')*'|'[^']*'|"[^"]*"|(?<![\w$])(\$(?:[^\W\d]\w*)?\$).*?\1""", re.DOTALL)
_COMMENT_EDGE = re.compile(r"/\*|\*/")
_QUERY = re.compile(r"[\s\ufeff;(]*(select|from|with|values|table|pivot|unpivot|pivot_wider|pivot_longer"
                    r"|describe|desc|summarize|show|explain)\b[^;]*[;\s]*", re.IGNORECASE)
_CHANGE_WITHIN = re.compile(r"\binto\b|(\)|\(|\bexplain|\banaly[sz]e)\s*"
                            r"(create\b|delete\s+from\b|update\b.*\bset\b|(drop|alter)\s+(table|view)\b)"
                            r"|\)\s*truncate\s+(?!from\b)[\w?]", re.DOTALL | re.IGNORECASE)


def is_query(statement: str) -> bool:
    """Whether it is plainly one query, which can wait until it is read. The gateway runs or refuses all else."""
    bare = _bare(statement)
    return bool(_QUERY.fullmatch(bare) and not _CHANGE_WITHIN.search(bare))


def _bare(statement: str) -> str:
    """With a space for each comment, and a question mark for each quotation."""
    parts, place = [], 0
    while found := _QUOTED_OR_COMMENT.search(statement, place):
        parts += [statement[place:found.start()], " " if found[0][0] in "-/" else " ? "]
        place, depth = found.end(), int(found[0] == "/*")
        while depth and (edge := _COMMENT_EDGE.search(statement, place)):
            place, depth = edge.end(), depth + (1 if edge[0] == "/*" else -1)
    return "".join(parts) + statement[place:]


class Change(Query):
    """A statement that has run, once. Its answer is its rowcount: how many rows it changed."""

    def __init__(self, farm: "Connection", request: Mapping[str, object]) -> None:
        super().__init__(farm, request)
        self._answer = list(super().batches())
        answer = pa.Table.from_batches(self._answer)
        self.rowcount: int = answer[0][0].as_py() if answer.column_names == ["Count"] and len(answer) else -1

    def __repr__(self) -> str:
        return f"<deskfarm.Change of {self.rowcount} rows>"

    def batches(self) -> Generator[Any, None, None]:
        yield from self._answer
