"""The audit's second look at a load, when thinning has given a version another manifest list."""

from typing import Any
from unittest.mock import Mock

import pytest

from audit.clients.versions import Versions
from audit.record import Unreadable


def load(manifest_list: str) -> dict[str, Any]:
    snapshot = {"snapshot-id": 1, "sequence-number": 1, "manifest-list": manifest_list}
    metadata = {
        "table-uuid": "u",
        "location": "/t",
        "schemas": [{"fields": []}],
        "partition-specs": [],
        "snapshots": [snapshot | {"summary": {}}],
    }
    return {"metadata-location": "/metadata", "metadata": metadata}


@pytest.mark.parametrize(("there", "missed"), [("/new", False), ("/old", True)])
def test_a_load_needs_only_the_list_that_it_names(
    monkeypatch: pytest.MonkeyPatch, there: str, missed: bool
) -> None:
    context = Mock(spawn=lambda work, *arguments: work(*arguments))
    context.target.store.iceberg_properties.return_value = {}
    versions = Versions(context)
    monkeypatch.setattr(versions, "_manifests", lambda _: [])
    monkeypatch.setattr(versions, "_list", lambda _: {"/metadata", there})

    # On a busy machine, the read of the older list may be the last to end.
    for manifest_list in ("/new", "/old"):
        versions.read(load(manifest_list)["metadata"], 0)
    versions.look_again(load("/new"), 0)

    assert isinstance(context.recorder.add.call_args.args[0], Unreadable) == missed
