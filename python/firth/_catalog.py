"""Where the Iceberg catalog serves a table."""

import uuid

from firth._cluster import segment
from firth._errors import invalid

NAMESPACES = "/iceberg/v1/namespaces"


def split(name: str) -> tuple[list[str], str]:
    *levels, table = name.split(".")
    if not (levels and all(levels) and table):
        raise invalid(f"A table is named as namespace.table, not as '{name}'")
    return levels, table


def once() -> str:
    """A query by which a node knows a repeat, which its own first copy would otherwise refuse."""
    return f"?commitId={uuid.uuid4()}"


def tables_path(levels: list[str]) -> str:
    return f"{NAMESPACES}/{segment(chr(0x1F).join(levels))}/tables"


def table_path(name: str) -> str:
    levels, table = split(name)
    return f"{tables_path(levels)}/{segment(table)}"
