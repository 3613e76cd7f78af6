# A Python writer followed a rename that a restore had undone

**Found by** the test of an [earlier fix](client-across-a-restore.md). `speed` was renamed to `kmh` after a backup, the backup was restored, and `kmh` was added. An open writer's `speed` was then acknowledged and stored in `kmh`, for as long as it ran.

**Cause.** The client turns a former name into the current one, and its batch named only a revision, which the restored table had given out again. The earlier fix took Python for safe because its rows go by name.

**Fix.** The note that comes with a schema has the checksum that Java's shares carry. A node refuses a batch with `invalid` if the checksum is not its own, unless the batch is outdated and so adds no rows anyway. The writer already looks the table up after that code.

| Option, not built | Why not |
|---|---|
| Send the names that the dicts use | The rows of one write may use both |
| Look the table up for each new stream | Every handoff would wait for it |

**Test.** `test_dicts_across_a_restore.py`, in which a second table stands for the first before its restore.

**Cost.** At most eleven bytes with each schema. **Left:** the writer's first dicts after such a restore are refused even if they would fit.
