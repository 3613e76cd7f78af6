# Changes of columns in a row starve a Python write (open)

**Found** once on a crowded machine, as a wait of 28 s. It was then repeated on three real nodes with a store of 200 ms, and 20 writes of 16 keys a second for 30 s.

| Columns change | Doublings | Longest wait |
|---|---|---|
| Never | None, three | 1.1 s, 5.2 s |
| 2 s after each change is answered | None, three | 5.9 s, 9.6 s |
| 0.2 s after | None, three | 12.0 s, 23.8 s |
| 0.2 s after, for 25 s | Two | 20.3 s, and 8.1 s with Arrow data |

**Cause.** A node turns back dicts that were converted for an earlier [revision](../decisions/table-revisions.md), even if no column that they use has changed. The client looks the table up, converts its backlog and opens a new stream.
That took 2 to 4 s, and by then the next change had come. One write was converted six times. Doublings only add to the wait.

**No fix was tried at first.** The client cannot win that race. The node would have to tell that a batch means the same under both revisions, and a mistake there puts values in the wrong column, which is worse than a wait. The Java client was not tried.

**Test.** `test_changes_in_a_row.py` adds a column just after each lookup, and so needs no clock. It was expected to fail with seven changes, and passed with two.

## Added columns no longer turn dicts back

Added columns are the change that comes in runs without a person, since a table can add its senders' new fields. A node now takes a batch of an earlier revision if the table has only gained optional top-level columns since, under names that no other column has had. The batch's schema is found by its checksum.

- A new column that takes another's former name changes what a dict means, even if it is dropped again. So every later schema is checked, and not only the current one.
- Dicts with a field that was no column go as typed JSON, whose spelling depends on the columns' types. Those are still turned back. A later batch that fits must not overtake them, so once a stream has had an outdated batch, all the rest of that revision are outdated too.

The other idea was for the client to send a starved write as plain Arrow data, which names no revision. It was not built. If a node refused that form, later writes would already have passed it, so the client could only fail a write that might have fitted.

The test passes with seven added columns. It is still expected to fail with seven renames, and drops, widenings and new nested fields turn dicts back as renames do. The waits above were not measured again.
