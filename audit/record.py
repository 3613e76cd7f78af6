"""Everything that clients sent and got back. Times are seconds of one machine's monotonic clock.

A `sent` is read before the request leaves and an `answered` after its reply has come, so a slow
client can only widen the interval in which something happened.
"""

import os
import threading
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Literal, NamedTuple, TypeVar, get_args

from pydantic import TypeAdapter

from audit.definition import Definition


class SentRow(NamedTuple):
    """In a table that is doubled, `bucket` is the row's once every doubling has been made."""

    bucket: int | None
    digest: int


class Row(NamedTuple):
    """A row as read. `tag` and `n` are columns that name its write and its place there."""

    tag: str
    n: int
    digest: int
    bucket: int | None
    offset: int | None


@dataclass(frozen=True)
class Run:
    seed: int
    grace: float
    wall_minus_monotonic: float
    clock_error: float
    crowd: bool = False
    flood: bool = False
    upkeep: bool = False
    changes: bool = False
    feeds: bool = False
    only_feeds: bool = False
    roll: bool = False
    cells: bool = False


@dataclass(frozen=True)
class Fault:
    """In an `outage` the store or every node fails, and the promises' clocks stop."""

    kind: str
    victims: list[str]
    began: float
    ended: float
    outage: bool = False


@dataclass(frozen=True)
class Cut:
    """How often the fault that `began` then held traffic back. If never, it tested nothing."""

    began: float
    held: int


@dataclass(frozen=True)
class Created:
    table: str
    uuid: str
    sent: float
    answered: float
    bucket_counts: tuple[int, ...] = ()
    """Each number of buckets that it may come to have, in rising order."""


@dataclass(frozen=True)
class Doubled:
    table: str
    buckets: int
    sent: float
    answered: float


@dataclass(frozen=True)
class Dropped:
    uuid: str
    sent: float
    answered: float
    purged: bool = True


@dataclass(frozen=True)
class Left:
    """The version in the last metadata file of a table that was dropped without a purge."""

    uuid: str
    version: int


@dataclass(frozen=True)
class Defined:
    """A change of columns or spec. With no `answered`, only a later one shows that owners know."""

    table: str
    step: str
    definition: Definition
    sent: float
    answered: float | None


@dataclass(frozen=True)
class Valued:
    """What each row of a write has in the columns that change. Its digests leave these out."""

    tag: str
    values: dict[str, int | float]
    arrow: bool


@dataclass(frozen=True)
class Cell:
    """What a scan gave for a row of a write, in the changing column with this field ID."""

    tag: str
    column: int
    value: int | float | None


@dataclass(frozen=True)
class Damage:
    """When an object can have been damaged, and the narrower time in which it surely was."""

    table: str
    key: str
    harm: str
    head: bool
    began: float
    sure_from: float
    sure_until: float
    ended: float
    untouched: bool
    """Whether it was still as the audit had left it, when it was to be restored."""


@dataclass(frozen=True)
class Probe:
    """A load during damage to `key`, and whether the answer named it."""

    key: str
    node: str
    sent: float
    answered: float
    status: int
    named: bool


@dataclass(frozen=True)
class Flood:
    """The table was sent more than the cluster can take, so its writes may wait for any time."""

    table: str
    began: float
    ended: float


@dataclass(frozen=True)
class Write:
    """Some rows under an ID. Writes with the same `stream` were sent in the order of `seq`."""

    table: str
    tag: str
    id: str
    kind: Literal["good", "reused", "bad", "forbidden"]
    rows: list[SentRow]
    stream: str | None = None
    seq: int = 0
    culprit: str = ""


@dataclass(frozen=True)
class Lifetimes:
    """From when retention may drop each row of a write. None means never."""

    tag: str
    ends: list[float | None]


@dataclass(frozen=True)
class Part:
    bucket: int
    epoch: int
    rows: int
    duplicate: bool
    offset: int | None = None


@dataclass(frozen=True)
class Try:
    """One sending of a write. `silent` means that no answer came."""

    tag: str
    node: str
    sent: float
    answered: float
    outcome: Literal["ack", "retry", "refused", "silent"]
    parts: tuple[Part, ...] = ()
    code: str = ""
    message: str = ""
    echoed_id: str | None = None


@dataclass(frozen=True)
class Delivery:
    """How long a client that kept trying, on one node after another, waited for a final answer."""

    tag: str
    began: float
    ended: float


@dataclass(frozen=True)
class Passed:
    """One of Firth's clients completed a write while these earlier calls were still open."""

    tag: str
    earlier: list[str]


@dataclass(frozen=True)
class Question:
    """The answer of `/written` for one write's ID in one bucket."""

    tag: str
    bucket: int
    sent: float
    written: bool


@dataclass(frozen=True)
class Load:
    """The catalog's answer. No `uuid` means no such table, and version 0 an empty one."""

    table: str
    node: str
    sent: float
    answered: float
    uuid: str | None
    version: int = 0
    snapshot: int | None = None
    retained: int = 0
    thrifty: bool = False
    """It asked for the current version alone, and for no metadata file."""


@dataclass(frozen=True)
class FailedLoad:
    """`status` is 0 if no answer came."""

    table: str
    node: str
    sent: float
    status: int


@dataclass(frozen=True)
class MetadataFile:
    """A load's metadata, and that in the file which it named. No `location` means it named none."""

    location: str | None
    answered: str
    stored: str


@dataclass(frozen=True)
class Owner:
    uuid: str
    bucket: int
    epoch: int
    node: str


@dataclass(frozen=True)
class File:
    path: str
    rows: list[Row]


@dataclass(frozen=True)
class DeleteFile:
    """It hides the rows at these places of data files, in each version that lists it."""

    path: str
    places: list[tuple[str, int]]


@dataclass(frozen=True)
class Entry:
    """What a manifest says of a file. `bounds` are by field of `Row`; tables partition by `n`."""

    path: str
    rows: int
    partition: tuple[int | None, ...]
    bounds: tuple[tuple[str, int | str, int | str], ...]
    transform: str = "identity"


@dataclass(frozen=True)
class Version:
    uuid: str
    number: int
    files: list[str]
    summary: dict[str, str]


@dataclass(frozen=True)
class Snapshot:
    """A synthetic one has no `version`. Only an append has an `appended`, its manifest list."""

    id: int
    parent: int | None
    version: int | None
    appended: str | None


@dataclass(frozen=True)
class Lineage:
    """The snapshots that one load retains, and those that its branches and tags name."""

    uuid: str
    snapshots: list[Snapshot]
    branches: dict[str, int]
    tags: dict[str, int]


@dataclass(frozen=True)
class Appended:
    """The files that an incremental read takes from the snapshot with this manifest list."""

    manifest_list: str
    files: list[str]


@dataclass(frozen=True)
class Unreadable:
    """A file was missing from a version that a load, sent at `listed`, had offered."""

    uuid: str
    number: int
    listed: float
    failed: float
    message: str


@dataclass(frozen=True)
class Scan:
    """What PyIceberg's own scan gave: the number of rows and the sum of their digests."""

    uuid: str
    number: int
    rows: int
    digest: int


@dataclass(frozen=True)
class Import:
    id: str
    table: str
    parts: int
    creates: bool
    partitioned: bool = False


@dataclass(frozen=True)
class Attempt:
    """The rows that one worker wrote for one part."""

    import_id: str
    part: int
    tag: str
    rows: list[SentRow]


ImportVerb = Literal["plan", "attempt", "report", "bad-report", "commit", "abort", "status"]


@dataclass(frozen=True)
class ImportCall:
    """`status` is 0 if no answer came. A report has its attempt's `tag`."""

    import_id: str
    verb: ImportVerb
    node: str
    sent: float
    answered: float
    status: int
    body: dict[str, Any]
    tag: str | None = None


@dataclass(frozen=True)
class EngineCommit:
    """An engine's try to add, or to delete, the rows of one `tag`, as version `number`."""

    uuid: str
    verb: Literal["append", "delete"]
    tag: str
    rows: list[SentRow]
    number: int
    answered: float
    outcome: Literal["committed", "refused", "unknown"]


@dataclass(frozen=True)
class Produced:
    """A Kafka record of one row. Its `producer` sent its records in the order of `sent`."""

    table: str
    tag: str
    producer: str
    digest: int
    sent: float


@dataclass(frozen=True)
class Reported:
    """What an idempotent producer said of a record in the end."""

    tag: str
    answered: float
    bucket: int
    offset: int | None
    error: str = ""


@dataclass(frozen=True)
class Following:
    """A follower or a group that is to get every row of the table."""

    table: str
    reader: str


@dataclass(frozen=True)
class Round:
    """One life of a table that was doubled, lost a robot by an erasure, and was then dropped.

    `robots` has each row's robot by its number. Numbers rise through all rounds.
    """

    robots: dict[int, int]
    erased: int
    expired: bool
    """Whether the erasure had expired the earlier versions before the members read on."""
    readers: list[str]


@dataclass(frozen=True)
class Consumed:
    """The numbers of rows from the rounds, in the order in which a group's member got them."""

    reader: str
    numbers: list[int]


@dataclass(frozen=True)
class Page:
    """Rows of one bucket, as a follower or a group's member got them, when `start` was due next.

    A member that has just been given the bucket knows only when it was `assigned`.
    """

    table: str
    reader: str
    bucket: int
    rows: list[Row]
    answered: float
    start: int | None
    assigned: float | None = None


@dataclass(frozen=True)
class OffsetCommit:
    """One try to commit a group's offset. With no `answered` it failed, but may have counted."""

    table: str
    reader: str
    bucket: int
    offset: int
    sent: float
    answered: float | None


@dataclass(frozen=True)
class OffsetFetch:
    """What a coordinator said that a group has committed. None means nothing."""

    table: str
    reader: str
    bucket: int
    offset: int | None
    sent: float
    answered: float


@dataclass(frozen=True)
class Ranked:
    """For each row of a file, its robot and its value in the column that picks latest rows."""

    path: str
    ranks: list[tuple[str, int | None]]


@dataclass(frozen=True)
class Latest:
    """A table's latest rows, and the snapshot of it that they say they were made from."""

    table: str
    sent: float
    answered: float
    snapshot: int
    rows: list[Row]


@dataclass(frozen=True)
class Erasure:
    table: str
    robot: str
    sent: float


@dataclass(frozen=True)
class Erasing:
    """A state of the robot's erasure. Once it is `erased`, `traces` is where it was still found."""

    robot: str
    state: str
    answered: float
    traces: tuple[str, ...] = ()


@dataclass(frozen=True)
class Naming:
    """A change that gave these names their meanings at one instant. None is no meaning."""

    meanings: dict[str, str | None]
    sent: float
    answered: float


@dataclass(frozen=True)
class Resolved:
    """What a load found under the name of a table or a view."""

    name: str
    node: str
    sent: float
    answered: float
    meaning: str | None


@dataclass(frozen=True)
class Note:
    """Something that happened, to show what a run exercised."""

    what: str


@dataclass(frozen=True)
class Crash:
    """A client or a node that ended unasked."""

    who: str
    message: str


Event = (
    Run | Fault | Created | Dropped | Write | Try | Delivery | Question | Load | Owner | File
    | Version | Unreadable | Scan | Import | Attempt | ImportCall | Note | Crash
    | Flood | FailedLoad | MetadataFile | Entry | EngineCommit | Passed | Cut
    | Lifetimes | DeleteFile | Lineage | Appended | Doubled
    | Left | Defined | Valued | Cell | Damage | Probe
    | Produced | Reported | Following | Page | OffsetCommit | OffsetFetch | Round | Consumed
    | Ranked | Latest | Erasure | Erasing | Naming | Resolved
)  # fmt: skip
E = TypeVar("E", bound=Event)
_ADAPTERS: dict[str, TypeAdapter[Any]] = {k.__name__: TypeAdapter(k) for k in get_args(Event)}


class Recorder:
    """Appends events to this process's own file, one to a line. Threads may share it."""

    def __init__(self, folder: Path) -> None:
        folder.mkdir(parents=True, exist_ok=True)
        self._file = (folder / f"{os.getpid()}.events").open("ab")
        self._lock = threading.Lock()

    def add(self, event: Event) -> None:
        name = type(event).__name__
        line = name.encode() + b" " + _ADAPTERS[name].dump_json(event) + b"\n"
        with self._lock:
            self._file.write(line)
            self._file.flush()

    def stop(self) -> None:
        """Lets no thread begin a line, so that the process can end without tearing one."""
        self._lock.acquire()


class Record:
    def __init__(self, events: Iterable[Event]) -> None:
        self._events: dict[type, list[Any]] = defaultdict(list)
        for event in events:
            self._events[type(event)].append(event)

    @classmethod
    def read(cls, folder: Path) -> "Record":
        files = sorted(folder.glob("*.events"))
        lines = (line.split(b" ", 1) for file in files for line in file.read_bytes().splitlines())
        return cls(_ADAPTERS[name.decode()].validate_json(body) for name, body in lines)

    def all(self, kind: type[E]) -> list[E]:
        return self._events[kind]
