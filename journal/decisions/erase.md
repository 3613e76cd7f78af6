# Erasing rows from a table, its history and the store

## The problem

An engine's [delete beside streams](deletes-beside-streams.md) leaves the rows in earlier versions for five days, or for as long as a tag, and nothing says when they are gone.
A command that says "the last byte has left" must be right under every fault.

| Where a row's bytes can be | How they leave |
|---|---|
| Live data files, also rows that a position delete hides | Copied without them |
| Files of earlier versions, tags and branches | All history before the clean version expires, and the collector does the rest |
| Bounds and partition values in entries marked `DELETED`, which a live manifest can keep for good | Those manifests are copied before the expiry |
| Log segments, tails and letters | The erasure lists them, and waits until those are gone |
| Lost flushes and compactions, imports' staged files, engines' failed commits | A listing of the table's folder. What no version reaches is read, and discarded if it has the rows. |
| Imports' bad rows and notes of failures | All lose their text, as no condition can be tested on a row that did not parse |
| Rescued rows | They are ordinary rows with their key |
| Equality deletes | Named as an obstacle while they are live |
| A partition's value in other places | [Five more were found later](../bugs/erase-left-partition-values.md) |

## Choices

| Question | Chosen | Not built |
|---|---|---|
| Which rows were acknowledged before the command? | Wait until the listed segments are deleted, which proves them committed, and take that version's offsets. No clock decides. The price is that another table's stuck segment delays it. | The first design waited for `firth.complete-through-ms`. An idle table never raises that. |
| How does it beat compaction? | It does not stop it. Small files are committed apart and soon, a lost batch is found again in the merged file, and a row is merged only a few times. It ends when a whole pass finds nothing. | Holding compaction for the hours that a large table takes would slow its writes. |
| Who reads and writes? | Iceberg's reader finds positions in any file, from ranges fetched beforehand. Firth's files are then copied by a merge of one input, so they stay sorted and can be compacted. Others go through Iceberg's writer. | Copying untouched row groups as bytes would be several times cheaper, but needs footers and metrics rebuilt. |
| Which nodes copy? | The table's tender | Handing batches out, as compaction does. A merge does about 175 MB/s of events for each core, so a terabyte takes about 1.6 core-hours by arithmetic. The hottest tables need this. |
| History | Expire it all, ten minutes after the rewrite so that running streams pass it | Rewriting old versions copies five days of compactions' inputs, and changes what an ID means. Followers [go on in the root's files](following-past-an-erasure.md). |
| An engine's uncommitted data file | Named, and deleted only with force | Deleting it by age could break a long job's commit |

The counts are in the head, and change with the commit that they count. A rollback raises a counter there, which sends the erasure back to rewriting.

## What went wrong

- Two of ten stories never ended. Our reading was that metadata written just after the expiry had a deadline 256 commits ahead, so the collector spared it while the erasure waited. The erasure now moves the counter past such deadlines, and both end.
- The search of the store met the 16 KiB of zeros that a node puts under a data file's name to test the store. It would have been named as an obstacle, and is now passed over.
- Iceberg's reader takes in a whole file of up to 1 MiB, and reads past its end. The input of fetched ranges refused both.

## Tests

`ErasureTest` and `ErasureStoriesTest` decode every object on the store, and first require that the search finds the rows. The stories crash or pause the tender in each state, beside streams and compaction, with all the simulation's checks on for the other rows.
`tests/test_erase.py` does the search on three real nodes, after one is killed and another paused. Its kill comes after the rewrite, so only the stories cover a death during it.

No table of more than a few megabytes has been erased from, and Spark has not read one afterwards.
