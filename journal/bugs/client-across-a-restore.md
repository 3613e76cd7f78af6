# A Java client that stayed open across a restore wrote to another column

**Found by** the test of the operator's tools. `speed` was added after a backup, the backup was restored, and `battery` was added. An open client's `speed` was then acknowledged, and stored as `battery`. Without the second change, its good writes failed for good, and so did Python's.

**Cause.** A share named its schema only by the table's UUID, a revision and a schema ID, and a restored table gives those numbers out again. The Java client never took an earlier revision, and Python did not look the table up after `invalid`.

**Fix.** A table's description gives each schema a checksum, and the Java client sends it with each share. A node refuses a share with `conflict` if that, its revision or its bucket is not the table's.
The client takes an earlier revision from a lookup that began after it had the later one. With fewer buckets it drops what it knows, so that `table` gives a new writer. Python looks the table up when dicts get `invalid`. Its rows, like those of HTTP and Flight, go by name, and so reached no other column, [except by a former name](python-former-name-across-a-restore.md).

| Option, not built | Why not |
|---|---|
| Look tables up when the cluster's tag changes | It differs from node to node, so every handoff would wait for lookups |
| Take revisions from the clock | Rows that are given encoded name no revision |
| Encode the refused writes again | They follow writes that the restore has lost, and the caller should hear of that |

**Tests.** `RestoredTableTest`, and `test_a_writer_forgets_a_column_that_a_restore_has_taken_away`, which only hands the writer such a schema.

**Cost.** Five bytes in each share. **Left:** Java clients up to 0.2.0 send no checksum. An open writer's first writes are refused even if they would fit, and after an undone doubling a Java writer must be replaced.
