# Other rows under an ID of 0.1.0 were acknowledged and dropped

A trial of the upgrade found it. Release 0.1.0 stored IDs without checksums, and every repeat under one was called a duplicate. A robot that reset its counter lost all that it sent.

The owner now looks for the repeat's rows in the table. If all are there, it is a duplicate. If not, it gets `conflict` and adds nothing. So nothing is dropped that the table lacks, and nothing is doubled.

The share is written as Parquet and hashed as the table's files are, by field IDs and values, so later changes of the schema mostly do not matter. Files are chosen by their bounds.
A node makes one search at a time, and keeps the hashes of a million rows for 30 s, as a spool's writes lie in the same files.

| Option, not built | Why not |
|---|---|
| Refuse every such repeat | 0.1.0's manual told programs to send their whole spool again |
| Work the digests out in the upgrade | No file says which rows had which ID |

The code is `conflict` and not `id_reused`, because a true repeat can get it too, and a new ID would double its rows. That happens if:

- its rows were deleted, or rewritten by an engine;
- the search has read 20,000 files or 256 MiB without finding them;
- a float was widened and the repeat has more digits, a decimal was widened past 18 digits, a field was added to a struct, or a map comes in another order. HTTP tries earlier schemas, which covers the first three [now](true-repeats-of-0.1.0-refused.md).

New rows that equal rows of the table in every column still pass for a duplicate. Nothing stored tells them from one.

Cost: such a repeat waits for the head, the manifests and its files to be read, and holds up its stream's later writes to that bucket. Not measured, and not tried on a large table.

Test: `EarlierStoresTest`, in which every write of that release is still a duplicate after compaction.
