# A damaged node that had been given up blocked every erasure

**Found by** the test of an operator's work, on 0.4.0. A dead node's record or holdings were corrupt, and its table was dropped, as the manual says. The damage stayed in the status, the purged rows stayed in its log, and another table's erasure stayed in `starting` for good, with no obstacle named.

**Cause:** the drop only sealed the log. A log is deleted when its writer is retired, and only a takeover retired one, which needs the damaged object. Every erasure waits for all older segments to go. The collection of write IDs failed on the same object.

## Fix

The sweep that visits every log's writer now retires one that is sealed and damaged, if no table needs it (`AbandonedLog`). A table needs it if a bucket's record names it as owner or in a tail, or if a segment's trailer names the table. A head or trailer that cannot be read counts as a need.
So until the last such table is dropped nothing changes, and putting the object back still restores every row and write ID.

| Option | Verdict |
|---|---|
| Have erasures pass over such a log | The purged rows and the alert would stay, and the log may hold rows of the erased table |
| Retire the node in the drop | A drop that fails halfway has closed the records that led to the node. It would also not heal stores where the drop is long past. |
| Go by bucket records alone | A coordinator's log can decide a bundle of a table in which it no longer owns a bucket |

A corrupt record's counter is unknown, and watchers ignore a lower one. So its replacement has 2^50.

**Cost:** while such damage lasts, each sweep reads every head, and bucket records until it finds a need. The log goes up to ten minutes after the drop.

**Not covered:** a node whose verdict is damaged, or whose log has a gap.

**Test:** `GivenUpNodeTest`, for a lost and a corrupt record and holdings. All four cases of giving up failed before the fix.
