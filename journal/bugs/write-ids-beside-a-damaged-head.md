# One damaged head stopped the collection of all write IDs

A pack holds IDs of many tables. A pass used each head to check that no bucket record was lost or had gone back, and failed if it could not read one.

| Option | Verdict |
|---|---|
| Check that table's records by their marks alone | Buckets last owned by an early release have no mark, so one lost record would lose its IDs for good |
| **By the last offsets that the node saw, and by the marks** | Chosen. Any change since then has left a mark, so the head, the record and its mark must all fail together. |

**Still open.** A node that never saw the head deletes nothing: `otherTablesPacksAreCollectedAfterARestart` is expected to fail. Nor does any pass while a bucket's owner is dead. Both cost only space.
