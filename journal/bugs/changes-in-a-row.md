# Changes of columns in a row starve a write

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

Renames, drops, widenings and new nested fields still turned dicts back.

## Only changes of a write's own fields turn it back

The check of clients' records renamed an unused column every 0.7 s for 30 s, on three nodes with a store of 200 ms. A copy of that case showed the same starvation in the Java client, which any change turned back.

`ChangedFields` replaces the rule for added columns. It names the fields of an earlier schema that were dropped or widened, or that share a name which has come or gone. A node takes Java's rows if they have no value in those, and Python's batch if it has no such column. Python leaves its empty columns out when it converts a write again.

The test of this fix found a new bug in it. A Java record's `topSpeed` fills a column of that name, or else `top_speed`. When a new column took the other spelling, the value still went to the old one. Names that differ only by case or underscores now count as shared (`namesThatOneComponentOfARecordCouldFillCountAsOne`).

## A second cause

Python still starved, which we had not expected. A log of its answers showed that owners now turned the write back, and no longer the node that checked it. An owner takes a share only under its very revision, and first has it wait until all owners know that revision. By our reading, the next change comes during that wait.

Python took about 5 s for each try, as it paused, looked the table up and opened a new stream. It now sends such writes again on the same stream, in 1.3 s. That only buys more tries: one write was turned back 14 times in a row.

| Longest wait of each run | Python | Java |
|---|---|---|
| Before | 27 to 30 s, in the check's two runs | 31.2 s |
| With `ChangedFields` | 31.2 s, and 29.9 s in a second run | 8.5 s, and 22.3 s on busy CPUs |
| Also on the same stream | 18.5 s | |

Java's 8.5 s was probably luck. A later run of Python waited 30.1 s.

**Fix.** The owner logs the share at once, and it is the acknowledgement that waits until all owners know the revision (`HeldAnswers`). Later answers wait behind it, so they keep the order of their offsets, and a bucket moves only once they have left. The same case then waited 6.5 s.

We first meant to take a share under the revision that was current when it arrived, and dropped that on reading. `stale_revision` tells a sender that no write has its ID. That stays true only because an owner's revision never goes back, so no earlier try can land later. A try that had been let in and was still queued could have been stored after its retry was refused for good.

**Cost:** a duplicate too now waits until its revision is announced. A Java client that is not turned back learns of a change only from a write that does not fit, or within a minute. A node looks through an earlier revision's rows if a field has changed.

**Tests:** `ChangedFieldsTest`, `ChangedTableTest.aWriteIsNotTurnedBackForChangesOfColumnsThatItLeavesOut`, `test_changes_in_a_row.py` with four kinds of change, and `test_python_retries.py`. `RevisionStoriesTest.writesAreTakenInTimeAmidRenamesOfAnotherColumn` shows the second cause without either client. `UnansweredChangeStoriesTest` checks that the held answers wait, and keep their order.

The first form of that story still failed after the fix. Its clients looked the table up before each try and named that revision, which no real client has needed since `ChangedFields`. Now the node that gets a write names the revision, as a server does. In that form, one seed of three fails without the fix.
