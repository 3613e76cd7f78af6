"""Drops a table without a purge while it is written to, and reads what the drop has left."""

import time

from audit.clients.admin import Admin
from audit.clients.context import Context
from audit.clients.rows import Table
from audit.clients.versions import Json, Versions
from audit.record import Left, Note

_GRACES = 2
"""By then a purge would have deleted the files."""


def drop_and_keep_now_and_then(context: Context, table: Table) -> None:
    admin, versions = Admin(context, table), Versions(context)
    draw = context.draws(f"{table.name}/drops")
    left: list[tuple[Json, float]] = []
    while context.writing(after=draw.uniform(5, 15)):
        metadata = admin.drop(purge=False)
        load, listed = versions.last_metadata_file(metadata["location"]), time.monotonic()
        number = load["metadata"]["last-sequence-number"] if load else 0
        context.recorder.add(Left(metadata["table-uuid"], number))
        if load:
            versions.read(load["metadata"], listed)
            left.append((load, listed))
        admin.create()
    versions.finish()
    for load, listed in left:
        if time.monotonic() - listed > _GRACES * context.setup.grace:
            context.recorder.add(Note("kept tables looked at after the grace"))
        versions.look_again(load, listed)
