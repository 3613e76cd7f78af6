# Every deleter acts on the head, by the store's clock

Four bugs had two causes: a record that was written earlier stood for permission to delete, and a node's time of day said when.

| Bug | Found by |
|---|---|
| [A plain drop purged](../bugs/plain-drop-purged.md) | The test of the core |
| [A restored table was purged](../bugs/restored-table-purged.md) | The test of the operator's tools |
| [Old trash deleted a restored version](../bugs/restored-version-trashed.md) | The second test of the operator's tools |
| [A clock's step cut the grace short](../bugs/clock-step-cut-grace.md) | The test of the core |

## What a purge needs

The record under `catalog/purges/` must be stored before the swap, or a crash in between would lose the purge. So it cannot say that the swap won.

| Option | Verdict |
|---|---|
| Look at `dropped` in the head | It is gone as soon as the name is used again, which a nightly job does within seconds |
| A plain drop first deletes such records | A dead node's put can land afterwards |
| A plain drop stores a record of its own, which cancels | Both swaps can aim at the same counter, and the record would have to stay for good |
| **The head lists its purges by ID, until their files are gone** | Chosen. The record only leads the collector to the head. |

The ID, and not the table's UUID, is the key: after a restore the same table can be purged again, and the old record's age must not count.

A record of 0.2.0 that its collector had not yet given a due time cannot be told from one whose swap lost. It is dropped with a warning that names the folder, and the files stay.

## What it costs

- One more swap of the head for each purge, and the field `purges`.
- Trash is checked against the manifests when it is emptied, as well as when it is written. That doubles the collector's reads of manifests in a table that lets go of data files.
- Files stay up to a second longer, as a store dates objects in whole seconds.

## What went wrong

The story `aCommitterWakesAfterAnotherHasAdvancedAndCollected` failed after this change: nothing was collected within its 15 s. The first guess was that, with no grace at all, files now went a pass later.
That was so, and was mended, but the story still failed. Its trace showed an older fault that new random draws had exposed. A collector's first look at a table waited for the thinner to run out of gaps,
and a busy table with a very short history never does, so the whole pass stood still. It now waits for one period at most. The story is unchanged.

## What is left

A deleter that has read the head and is then paused, through a stop and a restore, still deletes when it wakes. Deletes cannot be conditional, so every node must have ended before a restore.
