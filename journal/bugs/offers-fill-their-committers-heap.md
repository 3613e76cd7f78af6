# Offers with very long partition values ran every node out of memory

**Found by** the check of [the fix for large flushes](large-flushes-never-met.md), on four nodes of 1200m, with no fault. A table was partitioned by 30 columns of 1,000 random bytes, and its four owners took about twenty writes of 15 MB in ten seconds, each with 500 partitions. That is within every limit. All four nodes ran out of memory, in four runs of four.

| Variation, before the fix | Result |
|---|---|
| The same rows, partitioned by one of those columns | All visible 4 s after the last write |
| A backfill of 250 partitions and 100 text columns | All visible, and no node died. The cores were full, so it was only 116 writes. |
| 0.6.0 | The table stopped, but **its nodes lived** |
| Restarted at 1200m | One died again, and the rows were not visible after a minute |
| Restarted at 4g | All four died again |
| One node restarted at 12g | The table had the full count of acknowledged rows after 24 s |

**Cause.** A file's manifest entry has its partition values, so these entries are as large as the rows. An owner's budget lets go of rows once their files are stored, and nothing counted the entries. A committer then held those of every owner, and of every heir that rescued them. On the way there an offer was JSON, a buffer of parts and a copy of that. The committer put up to 32,768 entries into one manifest in memory, which here would be a gigabyte.

| Option | Verdict |
|---|---|
| Charge partition values in `FileAccount` | It paces an owner's uploads, but bounds neither what waits for a commit nor the sum over owners. Not built. |
| Refuse parts when the heap is short | The committer lives, but its table stops. Not built. |
| Limit the sum of a partition's values | Smaller entries from more owners still add up, and a store that has such rows stays down. Not built. |
| Owners store finished manifests, and offer their keys | Our first plan. But an owner cannot know the snapshot's ID. Entries that inherit it [break PyIceberg's deletes](../decisions/cheap-commits.md), and incremental readers skip those that name another. A manifest's deadline could also pass while its flush waits. |
| **Owners store the entries, and the committer copies them into manifests, a few at a time** | Chosen |

**Fix.** One rule, in `FlushUpload`, which owners, heirs and their helpers all use: once a flush holds 256 KiB of entries, they go to the store, and the flush keeps their key (`StoredEntries`). The committer turns each 3 MB of them into a manifest, with one such turn for each 64 MB of its heap (`FlushManifests`). A manifest whose ranges of partitions take over 8 KiB has none in the list, or each later version would write 60 KB again for each.

We had turned this down once, as one more kind of object for the collector and for erasures. It took two lines in each. The key has one of the flush's offsets, so the object is garbage exactly when the head has passed that. No deadline or age is involved, and a table may be stuck for any time.

`OfferParts` and its two calls are gone. An offer that is still over 8 MiB has its entries stored by its sender. That takes a rescue of dozens of large pieces, or flushes that were written beside a node of 0.6.0.

**Beside 0.6.0.** Such a node would ignore the key. So entries are stored only when every live member can read them, whatever the level: a cluster that dies at each start could never finish its upgrade. What stands for them has a count of files and no records, so a node of 0.6.0 that has just come back fails on it, and cannot commit the offsets without the files. The object is named like metadata whose deadline has passed, so that release's collector and erasures remove it too.

**Afterwards,** with all four nodes and the store on two cores, one run each:

| Run | Before | After |
|---|---|---|
| The twenty writes | All four nodes died after 14 writes | None died, and all rows were visible 10 s after the last acknowledgement. No process passed 760 MB. |
| The store that those dead nodes left, started again at 1200m | See above | None died, and every acknowledged row was visible after 54 s |

Three writes with 12 MB of partition values were also run before an upgrade from 0.6.0 was finished. With four new nodes and their owner killed, they went by stored entries. With one or three nodes still on 0.6.0, nothing was stored. All were visible within 6 s.

**Cost.** None for a flush of under 256 KiB of entries, which is about 6,000 files of few columns, or 80 of a hundred text columns. A larger one takes a put and a get for each 256 KiB, and up to three more trips to the store before it is visible. The objects stay for a grace period. If one is deleted by hand before its commit, the table stops until its owners restart, and says so.

**Left.** While a node of 0.6.0 is a live member, flushes hold their entries as before. A committer still holds up to 256 KiB for each flush that waits.

**Tests.** `UploadSlotsTest.aFlushHoldsFewOfItsFilesEntries`, `StoredEntriesTest` and `ErasureFaultsTest.theStoredEntriesOfItsRowsAreGoneWhenItEnds`. `OneCommitterTest` keeps its sizes and limits. With one manifest at a time its 100 MB missed them, so the turns go by the heap.
