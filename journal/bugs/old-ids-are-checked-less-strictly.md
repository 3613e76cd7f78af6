# IDs of releases up to 0.3.0 are checked less strictly (open)

**Found by** reading, in the work on [homes](../decisions/homes-of-write-ids.md) and [digests](../decisions/digests-of-64-bits.md). Both faults need a sender that reuses such an ID for other rows. A true retry is never doubled.

## Other keys can use the ID again

The ID lies only in the buckets of its rows, as a hash, so it cannot be moved to its home.

**Attempt.** Every write went through a coordinator, which asked all buckets of the table about its ID. In `EarlierSpreadWritesTest`, no old ID was then taken under other keys. So a fix is possible, though we had written that it was not.

**Why it was not kept.** No node can tell an old ID from a new one. So every write to such a table would ask up to 1,024 buckets, for the life of the table, and would wait whenever any of its owners fails. We judged that worse than the fault, which stores the new rows once and loses none.
With the trial on for all tables, five of the six tests of `CostsTest` failed, with waits of up to 65 s. We did not trace those failures. They may come from the trial or the model, and are no measurement of the price.

The trial did not mend a write of the old rows plus new keys either. That is the same request as the repeat of a write that a Java client up to 0.2.0 left in part, which must be completed.

**Not tried.** The old IDs never change, so the upgrade could merge them into one set for each table, which every owner would search without asking another. Each owner would then hold the filters of the whole table.

## Rows are compared by CRC32C

Other rows pass for a duplicate once in 2^32, or always if they differ only in values that end in their own CRC32C.

**Attempt.** After such a checksum matched, the node also searched the table for the rows, as it does for [IDs of 0.1.0](ids-without-a-digest.md). On a store of 0.3.0, a true repeat whose rows retention had deleted then got `conflict`. So it was taken out.

Once the rows are gone, no fix is possible. A table that took rows A and one that took rows B with the same checksum then hold the same bytes, and B must be a duplicate in one and refused in the other.
A search could still be made exact in a table that has never deleted a row. That was not built.

**Tests,** both expected to fail: `EarlierSpreadWritesTest.otherKeysCannotUseAnOldId` and `RepeatsTest.otherRowsWithTheSameCrcAreNoRetryOfAnOldWrite`.
