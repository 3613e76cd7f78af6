# Erasing, following and importing, from the manual

Three nodes of `firth dev` on four cores of a loaded machine, with a grace of 6 s, the command, PyIceberg and Spark. The first runs were at d2e7e3d7.
After an erasure, the store was searched for the erased values, with the table's Parquet and Avro decoded, and the other rows were compared with those before.
Some cases were chosen after reading the erasure's code.

## Fixed

| What happened | Cause | Fix |
|---|---|---|
| Append, roll back, erase: `erased`, and time travel still gave the row. Likewise with a branch ahead of main. | Main had no matching row, so it got no new version, and all that descends from its tip is kept | If main is behind the table's last sequence number, it first gets an empty version |
| A staged write was named as an obstacle, and then published: `erased`, with its row in the current version. Seen in a unit test. | Only a rollback sent an erasure back to rewriting | So does a cherry-pick of an earlier snapshot |
| A streaming table whose schema had changed could not be erased from without `--force` | Its `announced-revision` passed for an engine's uncommitted file | The search knows that key |
| `robot!=`, `robot>` and `robot!=NULL` matched every row. An unset shell variable gives the first two. | They compared with text | Refused without quotes |
| Setting a property of a table without streams took 15.1 s | No `firth.buckets` counted as 0, which is twice 0 buckets, so the commit waited as a doubling does | Only a table with buckets can double |

For the staged write, another pass before every expiry would have been simpler. But it would erase a corrected day that someone imports once queries no longer show the bad one.
The 15 s first looked like a cost of `Idempotency-Key`. A commit without one took as long.

## Not fixed

- Position delete files of a partition `robot=ann` outlive its data files, with the value in their paths and manifests. An erasure's commit cannot remove delete files.
- With `write.summary.partition-limit`, the value stays in the files of the metadata log.
- Imports' records keep their inputs' paths. A rescued line that is malformed before the condition's column keeps its bytes. `--replace` brings erased rows back. The manual now says all three.
- 20,100 CSV files of two rows became 20,100 data files in 20 partitions, which PyIceberg took 110 s to read. Only unpartitioned imports join their inputs.
- pyarrow's defaults gave an imported file a row group of 117 MiB, where a node of `firth dev` can read 69. The erasure stopped and said so.

## What held

Each ran once.

- Partitions; nested, renamed, widened and dropped columns; a file without field IDs; bad rows; Spark's position deletes; tags; an open import; a `--replace` during the rewrite.
- Two erasures of about 240 MB under a stream, with a doubling and a kill of the rewriting node: 630,000 other rows once each, and no erased value left.
- A named Spark stream missed 290 versions, resumed, and then ran through an erasure, with each row once.
- Repeats under an `Idempotency-Key` on another node changed nothing, even after 300 other commits, or a drop and a create.
- A drill with 27,037 objects, on three nodes: five tables had their counts, and an old write was a duplicate.
- 22,010 files with `--new-files` and `--replace`, killed and repeated, and two runs of `--new-files` at once: the right number of rows each time, and each row once in both full reads.
  A killed `--replace` had to be aborted once a new file had come.
