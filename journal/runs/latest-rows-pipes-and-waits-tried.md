# The latest rows, pipes and waiting loads, where they meet other features

At e8e0d285, on `firth dev` with two patient nodes, tokens, a grace of 15 s and three cores. The tables were small, and no time was judged. It found [an erasure that left a rescued row](../bugs/erasure-trusted-a-key-from-an-id.md), [seven faults of a pipe's rescue](../bugs/rescued-csv-was-read-as-json.md) and [latest rows that stood still](../bugs/latest-rows-stood-still.md). All are fixed.

| Tried | Result |
|---|---|
| Two Python writers, through three each of kills, doublings, new columns, erasures and PyIceberg's deletes, beside compaction | No row was doubled. All 126 writes that `wait_visible` had passed were in the next load. Which other rows remained was not checked. |
| Meanwhile, 44 versions of the latest rows beside a query of their source | Equal |
| Meanwhile, 140 waiting loads on both nodes | None gave a version older than a load before it, and each metadata file was there |
| A token revoked during a wait | 401 |
| A rename with `--replace` under waits on both names | The new table, and 404 |
| An erasure after a rename, of a value in an import's bad rows | Neither it nor the input's path was left. The old name's token got no bad rows. |
| The samples of 0.1.0, 0.3.0, 0.4.0 and 0.5.0, opened by two nodes at once, then `firth.latest-by` on their 12 streaming tables | Equal |
| Keys of `decimal`, widened; `fixed`; `timestamptz`; imports of narrower types and of a folder's column | The right rows |
| PyIceberg's `delete` on `NAME__latest` | Refused. The file that it had uploaded was an obstacle to a later erasure, which named it. |
| Dropping, renaming, altering, erasing, following or importing into `NAME__latest` | Refused |
| 14,169 JSON records from librdkafka, in shuffled and spaced forms, some bad, through two renames, new and dropped columns and a kill | Each once, with its values. The latest rows were equal. |
| Retention that takes one key, and leaves another an older row | The right rows |
| Every type through pipes of JSON and CSV with bad rows, after the fix | The same values, but that CSV takes empty bytes for null |
| 1, 8 and 24 threads that write to one Python writer without a pause | No write waited over 0.3 s, with [turns](../decisions/turns-of-the-python-pipeline.md) or without. In a first run on a new table one waited 4.4 s. With eight, each key's rows came once and in order. |

**Wrong guesses.** I expected a waiting load to outlive its token's revocation, and the pipeline's turns to starve under many threads. I also expected a false bound in an imported file to hide a latest row, but nodes check those.

**Not tried:** Spark and Trino, restores, pauses and cuts, and a kill during the migration.
