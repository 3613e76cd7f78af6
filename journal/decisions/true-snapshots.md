# Every snapshot has the rows of a version

[Thinning](thinning-history.md) was built so that readers of appends miss nothing. It then misled other readers, in two releases.

| Bug | Fix |
|---|---|
| [A rollback to a state that never was](../bugs/rollback-to-untrue-state.md) | A version that takes rows away is never joined |
| [A root brought deleted rows back](../bugs/root-brought-rows-back.md) | An `overwrite` follows a root that has delete files |
| [A changelog doubled rows](../bugs/changelog-doubled-rows.md) | The root's child changes nothing that the root has already done |
| [A write was published twice, and an expiry deleted a live file](../bugs/published-twice.md) | Publishing versions are retained |

## Options for the joins

| Option | Verdict |
|---|---|
| Keep the joins, date the untrue append like its successor, and refuse names on it | The metadata stays bounded. But the snapshot is still there to be read by its ID, and each engine would find its own way to it. |
| Keep every snapshot that an engine made | A sink that appends every ten seconds would leave 43,000 in five days, and joining appends is true |
| **Join appends and compactions, whoever made them, and stop at whatever takes rows away** | Chosen |

**Cost.** The metadata is no longer bounded for a table that often loses rows. Each such version keeps itself and up to three joined snapshots, of about 600 bytes each, for five days, or [longer behind a tag](../bugs/history-behind-old-tags.md).
Retention that drops files on every pass makes 480 such versions in five days, which is about 1.2 MB by that count. This was not measured. Any other Iceberg table keeps as many.

Joins that 0.2.0 made cannot be parted again. They are known by their successor, and no branch, tag or commit may be put on them. Its roots are written again.

## The test

`HistoryModelTest` drives deletes, overwrites, compactions, staged writes, rollbacks and expiry beside streams and thinning, and after each step checks every synthetic ancestor and the changelog against a model.
It also makes tags, lets versions age out behind them, and checks each synthetic snapshot against the version of its own number, each query by time, and each incremental read.
Its first run found a way to publish twice that the fix had missed. It does not model delete files, as the library's changelog refuses those.

Later work dealt with [an expiry that failed readers](../bugs/expiry-fails-readers.md).
