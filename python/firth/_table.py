from collections import Counter
from typing import Any

import pyarrow as pa

from firth._cluster import Cluster, segment
from firth._errors import FirthError
from firth._frames import types_by_path
from firth._json import as_lines
from firth._messages import BatchCopier
from firth._rows import DictConverter
from firth._schemas import to_arrow
from firth._timeouts import SILENT_S

_MISFIT_RULES = ("firth.unknown-fields", "firth.bad-rows")


class Table:
    """What a writer knows of one table, never of a later one with its name."""

    def __init__(self, cluster: Cluster, name: str) -> None:
        self.cluster = cluster
        self.name = name
        self.batches = BatchCopier()
        self.path = f"/api/tables/{segment(name)}"
        description = cluster.call("GET", self.path)
        self.uuid = description["uuid"]
        self.first_seen_buckets: int = description["buckets"]
        self._take(description)

    def reload(self) -> None:
        """A writer waits for this, so it leaves a silent node early."""
        self._take(self.cluster.call("GET", self.path, timeout_s=SILENT_S))

    def reload_once(self) -> None:
        """As `reload`, but with one short try."""
        self._take(self._look_up(self.path))

    def convert(self, dicts: list[Any]) -> tuple[pa.Table, DictConverter]:
        """Before it refuses the dicts, it asks whether the columns have changed.

        If the table may take them anyway, it need not: a node will turn an outdated write back.
        """
        converter = self.converter
        try:
            return converter.convert(dicts), converter
        except FirthError:
            if self.takes_misfits:
                raise
            self.reload()
        converter = self.converter
        return converter.convert(dicts), converter

    def schema_with(self, paths: set[str]) -> pa.Schema:
        """Its columns. Before it lacks any of these, it asks whether they have changed."""
        if not paths <= types_by_path(self.converter.schema).keys():
            self.reload()
        return self.converter.schema

    def as_lines(self, dicts: list[Any]) -> bytes:
        return as_lines(dicts, self.converter.schema)

    def has_rescued(self, write_id: str, dicts: list[Any]) -> bool:
        """Whether it took these dicts under this ID, by rules that it has since given up."""
        if not self.has_had_rules:
            return False
        try:
            self.post(write_id, self.as_lines(dicts), compare_only=True)
        except FirthError as error:
            if error.retry:
                raise
            return False
        return True

    def used_among(self, ids: list[str]) -> set[str]:
        """Those that a durable write has. None of them is an ID that the token may not use."""
        try:
            answer = self.cluster.call("POST", f"{self.path}/written", {"ids": ids})
        except FirthError as error:
            if error.code not in ("forbidden", "invalid"):
                raise
            # One such ID refuses them all, as does a node of 0.6.0 that is asked about several.
            half = len(ids) // 2
            return self.used_among(ids[:half]) | self.used_among(ids[half:]) if half else set()
        return {one for one, is_used in zip(ids, answer["written"], strict=True) if is_used}

    def has(self, bucket: int, write_id: str) -> bool:
        """Whether it has a write that this bucket once took, though a restore undid a doubling."""
        buckets = self._buckets
        body = {"bucket": bucket % buckets, "buckets": buckets, "ids": [write_id]}
        return bool(self.cluster.call("POST", f"{self.path}/written", body)["written"][0])

    def cluster_knows(self, former_uuid: str) -> bool:
        """Whether an earlier table of this name was dropped, and not removed by a restore."""
        answer = self.cluster.call("GET", f"{self.path}?former={former_uuid}")
        return bool(answer.get("knows_former", True))

    def dropped_s_ago(self, former_uuid: str) -> float | None:
        """How long ago an earlier table of this name was dropped. None if a restore removed it."""
        answer = self.cluster.call("GET", f"{self.path}?former={former_uuid}")
        ago_ms = answer.get("former_dropped_ms_ago")
        return None if ago_ms is None else float(ago_ms) / 1000

    def require_writable(self, unused_id: str) -> None:
        """Sends a write of no rows, which fails only if the link, the token or the table does."""
        self.post(unused_id, b"")

    def post(self, write_id: str, lines: bytes, compare_only: bool = False) -> Any:
        """One try of a write of JSON lines."""
        query = f"tableUuid={self.uuid}&id={segment(write_id)}" + "&compare=true" * compare_only
        try:
            return self.cluster.post_lines_once(f"{self.path}/writes?{query}", lines)
        except FirthError as error:
            if error.code in ("stale_table", "not_found"):
                self.reload_once()  # It raises if the table is gone.
            raise

    def earlier(self) -> list[DictConverter]:
        """For each earlier schema that stored some values otherwise, latest first."""
        description = self._same(self._look_up(f"{self.path}?earlier=true"))
        return [DictConverter(to_arrow(one)) for one in description.get("earlier_schemas", [])]

    def shows(self, bucket: int, offset: int, wait_s: float) -> bool:
        """Whether readers see this row. The node waits a while for that."""
        wait_ms = int(1000 * min(max(wait_s, 0), SILENT_S))
        query = f"bucket={bucket}&offset={offset}&wait_ms={wait_ms}"
        answer = self._same(self.cluster.call("GET", f"{self.path}/buckets?{query}"))
        return any(b["bucket"] == bucket and b["committed"] > offset for b in answer["buckets"])

    def best_node(self, rows_by_bucket: Counter[int], ask: bool) -> str | None:
        """The URL of the owner of most of these rows, if it is promising."""
        if ask:
            self.reload_once()
        weights: Counter[str] = Counter()
        for bucket in self._same(self._look_up(f"{self.path}/buckets"))["buckets"]:
            url = bucket["url"]
            if self.cluster.nodes.is_promising(url):
                weights[url] += rows_by_bucket[bucket["bucket"]] if rows_by_bucket else 1
        owners = [url for url, _ in (+weights).most_common(1)]
        return owners[0] if owners else None

    def _look_up(self, path: str) -> Any:
        try:
            return self.cluster.get_once(path)
        except FirthError as error:
            raise self._gone() if error.code == "not_found" else error from None

    def _take(self, description: Any) -> None:
        schema = self._same(description)["schema"]
        self._buckets: int = description["buckets"]
        rules = description.get("rules", {})
        # Whether the table adds or rescues what does not fit, and whether it ever may have.
        self.takes_misfits = any(rules.get(name, "refuse") != "refuse" for name in _MISFIT_RULES)
        self.has_had_rules = "rules" in description
        names = {field["id"]: field["name"] for field in schema["fields"]}
        key = names.get(description.get("key_field_id"))
        self.converter = DictConverter(
            to_arrow(schema), description["revision"], schema.get("checksum", 0), key
        )
        self.cluster.nodes.learn([node["url"] for node in description["nodes"]])

    def _same(self, answer: Any) -> Any:
        if answer["uuid"] != self.uuid:
            raise self._gone()
        return answer

    def _gone(self) -> FirthError:
        return FirthError("stale_table", f"The table {self.name} has been dropped")
