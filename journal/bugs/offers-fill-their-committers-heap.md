# Offers with very long partition values run every node out of memory (open)

**Found by** the check of [the fix for large flushes](large-flushes-never-met.md), on four nodes of 1200m, with no fault. A table was partitioned by 30 columns of 1,000 random bytes, and its four owners took about twenty writes of 15 MB in ten seconds, each with 500 partitions. That is within every limit. All four nodes ran out of memory, in four runs of four.

| Variation | Result |
|---|---|
| The same rows, partitioned by one of those columns | All visible 4 s after the last write |
| A backfill of 250 partitions and 100 text columns | All visible, and no node died. The cores were full, so it was only 116 writes. |
| 0.6.0 | The table stopped, but **its nodes lived** |
| Restarted at 1200m | One died again, and the rows were not visible after a minute |
| Restarted at 4g | All four died again |
| One node restarted at 12g | The table had the full count of acknowledged rows after 24 s |

**Cause,** from reading the code, as no heap was dumped. A file's manifest entry has its partition values, so these entries are as large as the rows. An owner's budget lets go of rows once their files are stored, and nothing counts the entries. A committer then holds those of every owner, and of every heir that rescues them. On the way there an offer is JSON, a buffer of parts and a copy of that, and a late one goes to three committers. In 0.6.0 each large offer stayed on its node, which is why its table stopped.

**Not fixed, and no fix was tried,** for lack of time. These are the options that we see:

| Option | Expected |
|---|---|
| Charge partition values in `FileAccount` | It paces an owner's uploads, but bounds neither what waits for a commit nor the sum over owners |
| Refuse parts when the heap is short | The committer lives, but its table stops, and senders encode the offer again for each try |
| Limit the sum of a partition's values | It removes this shape for new writes. Smaller entries from more owners still add up. |
| Have an owner store large entries as manifests, and offer their keys | The only one that bounds a committer's memory |

**Test:** `OfferPartsTest` is expected to fail. It shows only that a committer takes parts beyond its heap, and starts no real node.
