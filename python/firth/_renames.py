"""Finds the columns that imported rows name as they were called before a rename."""

import functools
from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping
from typing import Any

import pyarrow as pa

from firth._schemas import field_id, to_arrow

_ROW = 0


class Renames:
    """As for writes, a former name counts unless another column has had it too.

    `load` gives all the table's schemas. It is called only if the rows have an unknown name.
    """

    def __init__(self, load: Callable[[], Iterable[Mapping[str, Any]]]) -> None:
        self._load = load

    def spelled(self, schema: pa.Schema, given: pa.Schema) -> pa.Schema:
        """A schema that has field IDs, with each column under the name that the rows give it."""
        return pa.schema(self._fields(_ROW, list(schema), list(given)))

    def _fields(self, parent: int, fields: list[pa.Field], given: list[pa.Field]) -> list[pa.Field]:
        kinds = {field.name: field.type for field in given}
        former = {
            min(ids): name
            for name in sorted(kinds.keys() - {field.name for field in fields})
            if len(ids := self._bearers[parent, name]) == 1
        }
        spelled = []
        for field in fields:
            name = field.name if field.name in kinds else former.get(field_id(field), field.name)
            spelled.append(self._within(field, kinds.get(name, pa.null())).with_name(name))
        return spelled

    def _within(self, field: pa.Field, given: pa.DataType) -> pa.Field:
        kind, members, theirs = field.type, _members(field.type), _members(given)
        if pa.types.is_struct(kind) and pa.types.is_struct(given):
            return field.with_type(pa.struct(self._fields(field_id(field), members, theirs)))
        if pa.types.is_struct(kind) or not members or len(members) != len(theirs):
            return field
        items = [self._within(own, other.type) for own, other in zip(members, theirs, strict=True)]
        return field.with_type(pa.map_(*items) if pa.types.is_map(kind) else pa.list_(*items))

    @functools.cached_property
    def _bearers(self) -> dict[tuple[int, str], set[int]]:
        """The IDs of all the fields that have had each name within each struct."""
        bearers: dict[tuple[int, str], set[int]] = defaultdict(set)

        def note(parent: int, fields: Iterable[pa.Field]) -> None:
            for field in fields:
                bearers[parent, field.name].add(field_id(field))
                note(field_id(field), _members(field.type))

        for schema in self._load():
            note(_ROW, to_arrow(schema, ids=True))
        return bearers


def _members(kind: pa.DataType) -> list[pa.Field]:
    if pa.types.is_map(kind):
        return [kind.key_field, kind.item_field]
    return [kind.field(n) for n in range(kind.num_fields)]
