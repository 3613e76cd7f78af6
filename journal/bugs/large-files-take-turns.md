# Large metadata files and manifests were read without a bound

**Found by** the test of the operator's tools, for [loads](large-properties-fill-memory.md), and the rest while [trying the largest inputs](../runs/largest-inputs.md). Each of these ended a node of 1200m:

- 64 loads at once, of tables with 7 MB of properties each.
- No call at all, on a store with those and 48 wide tables. Upkeep visits 32 tables at once.
- Twelve commits at once, each with eight manifests of 8 MB; six with one of 89 MB; one with one of 297 MB.

**Cause.** These reads were bounded by their number, if at all. A head does not tell its metadata file's size.

**Fix.** `Lane`. A first read asks for a range that holds most files whole, and tells the size of any other. A file of over 64 kB then takes a turn by its size, until it has been parsed, and keeps nothing while it waits.
Commits, writers' lookups, readers, engines' manifests and background work each have a lane, so that a crowd in one holds up no other. A load keeps no answer while it waits for owners to hear of a revision.
An engine's new manifest of over a tenth of the node's memory gets 413. Files that a table has already are never refused.

| Option | Verdict |
|---|---|
| The size in the head | Changes a stored format, and old heads lack it |
| A list or a HEAD before each read | One more trip for every table, also in a takeover |
| Parse on the readers' threads, so that parsed files cannot pile up before them | A commit can share that read, and would wait at their priority. A turn now ends with an empty task on those threads. |

Lookups at first shared the readers' lane. The test of this fix showed a first write to a table with 100 kB of metadata waiting 22 s behind loads of 150 large ones. A lookup still shares a read of its own table that a load has queued.

**Tests.** `LargeLoadsTest`, `LargeManifestsTest`.

**Cost.** One more trip for a metadata file of over 1 MiB, a manifest of over 256 kB, or a file that must wait. The 64 loads took 24 s on three crowded cores.
Just after an upgrade, most of 48 loads of wide tables at once got 503, as their bounds were not looked through in 15 s.
