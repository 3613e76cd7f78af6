"""Casts imported rows to their table's types."""

import decimal
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc

from firth._errors import invalid

_STRINGS = (pa.string(), pa.large_string(), pa.string_view())
# Any other extension's storage is a code for its values, as a pandas period's is.
_MEANT_AS_STORED = ("arrow.uuid", "arrow.json", "arrow.bool8", "arrow.fixed_shape_tensor")


def fit(table: pa.Table, schema: pa.Schema, spelled: pa.Schema | None = None) -> pa.Table:
    """The rows in the table's own types. A cast that would lose something is refused.

    `spelled` is the same schema under the names that the rows use, if those may be others.
    """
    spelled = schema if spelled is None else spelled
    for name, values in zip(table.column_names, table.columns, strict=True):
        _check_field(name, _plain(values), spelled, "")
    columns = []
    for field, theirs in zip(schema, spelled, strict=True):
        given = theirs.name in table.column_names
        try:
            values = (
                _plain(table[theirs.name]) if given else pa.chunked_array([pa.nulls(len(table))])
            )
            loose = values.cast(_nullable(theirs.type))
            chunks = [_tidy(chunk, field.type, field.name) for chunk in loose.chunks]
            columns.append(pa.chunked_array(chunks, field.type))
        except pa.ArrowException as error:
            raise invalid(f"Column '{field.name}': {error}") from error
        if columns[-1].null_count and not field.nullable:
            raise invalid(f"Column '{field.name}': a value is required")
    return pa.Table.from_arrays(columns, schema=schema)


def _nullable(kind: pa.DataType) -> pa.DataType:
    """A cast takes the null under a null struct for one that a required member cannot have."""
    if not kind.num_fields:
        return kind
    if pa.types.is_map(kind):
        return pa.map_(_nullable(kind.key_type), _nullable(kind.item_type))
    if pa.types.is_struct(kind):
        return pa.struct([(field.name, _nullable(field.type)) for field in kind])
    return pa.list_(_nullable(kind.field(0).type))


def _tidy(values: pa.Array, kind: pa.DataType, path: str) -> pa.Array:
    """Gives values of the `_nullable` form of a type that type.

    Parquet's writer refuses items that lie hidden under a null, and takes a map's key twice.
    """
    if pa.types.is_struct(kind):
        members = [
            _member(member, field, values.null_count, f"{path}.{field.name}")
            for field, member in zip(kind, values.flatten(), strict=True)
        ]
        nulls = values.is_null() if values.null_count else None
        return pa.StructArray.from_arrays(members, fields=list(kind), mask=nulls)
    if not kind.num_fields:
        # Arrow can hold a time of 24:00, or more digits than a decimal's type has.
        values.validate(full=True)
        return values
    if values.null_count or values.offsets[-1].as_py() - values.offsets[0].as_py() < len(
        values.values
    ):
        values = values.take(pa.arange(0, len(values)))
    if pa.types.is_map(kind):
        _require_distinct_keys(values, path)
    items = _member(values.values, kind.field(0), 0, path)
    return pa.Array.from_buffers(
        kind, len(values), values.buffers()[:2], -1, values.offset, [items]
    )


def _member(values: pa.Array, field: pa.Field, null_parents: int, path: str) -> pa.Array:
    """Under a null, the writer wants some value of a required member, and leaves it out."""
    values = _tidy(values, field.type, path)
    if field.nullable or not values.null_count:
        return values
    if values.null_count > null_parents:
        raise invalid(f"Column '{path}': a value is required")
    if pa.types.is_struct(field.type):
        members = [values.field(n) for n in range(field.type.num_fields)]
        return pa.StructArray.from_arrays(members, fields=list(field.type))
    own = values.buffers()[1 : field.type.num_buffers]
    items = [values.values] if field.type.num_fields else None
    return pa.Array.from_buffers(field.type, len(values), [None, *own], 0, values.offset, items)


def _require_distinct_keys(maps: pa.MapArray, path: str) -> None:
    keys = maps.keys
    if keys.type.num_fields:
        keys = pa.array(map(repr, keys.to_pylist()), pa.large_string())
    elif isinstance(keys, pa.ExtensionArray):
        keys = keys.storage
    owners = pc.list_parent_indices(pa.ListArray.from_arrays(maps.offsets, keys))
    entries = pa.table({"map": owners, "key": keys})
    if len(entries.group_by(["map", "key"], use_threads=False).aggregate([])) < len(keys):
        raise invalid(f"Column '{path}': a map has the same key twice")


def _plain(values: pa.ChunkedArray) -> pa.ChunkedArray:
    """pyarrow's casts misread list views, so those are built anew as lists."""
    kind = _without_views(values.type)
    return values if kind == values.type else pa.chunked_array([values.to_pylist()], kind)


def _without_views(kind: pa.DataType) -> pa.DataType:
    fields = [kind.field(n) for n in range(kind.num_fields)]
    plain = [field.with_type(_without_views(field.type)) for field in fields]
    if plain == fields and not isinstance(kind, pa.ListViewType | pa.LargeListViewType):
        return kind
    if pa.types.is_map(kind):
        return pa.map_(*plain[0].type)
    return pa.struct(plain) if pa.types.is_struct(kind) else pa.large_list(plain[0])


def _check_field(name: str, values: pa.ChunkedArray, among: Any, path: str) -> None:
    index = among.get_field_index(name)
    if index < 0:
        raise invalid(f"Column '{path}{name}': there is no such column")
    try:
        _check(values, among.field(index).type, path + name)
    except pa.ArrowException as error:
        raise invalid(f"Column '{path}{name}': {error}") from error


def _check(values: pa.ChunkedArray, wanted: pa.DataType, path: str) -> None:
    """Even pyarrow's safe casts drop unknown fields, round numbers and cut the time off a date."""
    given = values.type
    if given == wanted:
        return
    if isinstance(given, pa.BaseExtensionType):
        if given.extension_name not in _MEANT_AS_STORED:
            raise invalid(f"Column '{path}': a {given.extension_name} cannot fill a {wanted}")
        _check(values.cast(given.storage_type), wanted, path)
    elif wanted == pa.uuid() and given in _STRINGS:
        raise invalid(f"Column '{path}': give a UUID as its 16 bytes, not as text")
    elif pa.types.is_dictionary(given):
        _check(values.cast(given.value_type), wanted, path)
    elif pa.types.is_struct(given) and pa.types.is_struct(wanted):
        for field, child in zip(given, values.flatten(), strict=True):
            _check_field(field.name, child, wanted, f"{path}.")
    elif given.num_fields and wanted.num_fields and not pa.types.is_struct(given):
        items = values.cast(pa.large_list(_nullable(given).field(0)))
        # pyarrow ends the process if it has to flatten a list of maps that has no chunks.
        flat = pc.list_flatten(items if len(items) else pa.chunked_array([pa.nulls(1, items.type)]))
        _check(flat, wanted.field(0).type, path)
    elif _is_number(given) and pa.types.is_temporal(wanted):
        raise invalid(f"Column '{path}': a number has no unit, so it cannot fill a {wanted}")
    elif _is_number(wanted) and hasattr(given, "unit"):
        raise invalid(f"Column '{path}': a {given} would lose its unit. Cast it to {wanted} first")
    elif _is_number(wanted) and _is_text(given):
        _check_spelled(values.cast(pa.large_string()), wanted, path)
    elif _is_number(given) or pa.types.is_temporal(given):
        _check_round_trip(
            values.cast(pa.float32()) if given == pa.float16() else values, wanted, path
        )


def _check_round_trip(values: pa.ChunkedArray, wanted: pa.DataType, path: str) -> None:
    cast = values.cast(wanted)
    kinds = (values.type, wanted)
    if any(map(pa.types.is_decimal, kinds)) and any(map(pa.types.is_floating, kinds)):
        # Between these two, pyarrow finds the nearest value only by way of text.
        cast = cast.cast(pa.string())
    changed = pc.not_equal(cast.cast(values.type), values)
    if all(map(pa.types.is_floating, kinds)):
        changed = pc.and_not(changed, pc.is_nan(values))
    if (row := pc.index(changed, True).as_py()) >= 0:
        raise invalid(f"Column '{path}': {values[row]} does not fit a {wanted}")


def _check_spelled(texts: pa.ChunkedArray, wanted: pa.DataType, path: str) -> None:
    """A number holds a text if it has all the text's digits, as the float nearest to "0.1" does."""
    cast = texts.cast(wanted)
    doubtful = pc.not_equal(cast.cast(texts.type), texts)
    for text, number in zip(*(c.filter(doubtful).to_pylist() for c in (texts, cast)), strict=True):
        spelled = decimal.Context(decimal.MAX_PREC, traps=[]).create_decimal(text)
        held = decimal.Decimal(number)
        if pa.types.is_floating(wanted):
            digits = "".join(map(str, spelled.as_tuple().digits)).rstrip("0")
            held = decimal.Context(max(1, len(digits))).plus(held)
        if held != spelled and not held.is_nan():
            raise invalid(f"Column '{path}': {text} does not fit a {wanted}")


def _is_text(kind: pa.DataType) -> bool:
    return kind in (*_STRINGS, pa.binary(), pa.large_binary(), pa.binary_view())


def _is_number(kind: pa.DataType) -> bool:
    return bool(
        pa.types.is_integer(kind) or pa.types.is_floating(kind) or pa.types.is_decimal(kind)
    )
