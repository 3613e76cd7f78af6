# Three true repeats are refused, and a refused write can add columns

**Found by** reading, before 0.4.0. They were known issues, and **stay open**. Each was now reproduced, and has a test that is expected to fail. None loses or doubles a row. The options were reasoned about, and none was built.

## Repeats

A table keeps a digest of each write's rows, and compares a repeat by making that digest again. In these cases the repeat lacks what the digest was made of:

| Repeat | What it lacks | Test |
|---|---|---|
| An encoded `float`, after a first try with a `double` | 29 bits of each value | `TrueRetriesTest.anEncodedFloatAfterItsDouble` |
| Rows that the sender grouped anew after a doubling | How the rows of two new buckets were interleaved | `rowsThatTheSenderGroupedAnewAfterADoubling` |
| One under an ID of 0.1.0, whose rows are gone | Nothing, but there is no digest either | `FirstReleaseIdsTest` |

A digest of rounded values, or one that ignores the order of keys, would settle the first two for new writes. It would change the meaning of a stored field, and the first would take other rows for a duplicate. A second digest would change the layout of the files of IDs.
Searching the table for the rows, as for IDs of 0.1.0, works only while they are there, and would make every reused ID cost such a search. Nothing can settle the third.

Trying the interleavings cannot settle the second either. Fifty rows in each of two buckets have about 2^96 of them, so some match any digest of 64 bits, whatever the rows. A client could sort each self-grouped write by its keys' hashes, so that every grouping gives one order. But that would parse and copy the rows on the one path that promises not to, and move them from the offsets at which their sender expects them.

The refusal said "Each write needs its own ID", and whoever followed that would double the rows. For self-grouped rows, the Java client now adds that a repeat must keep its ID (`theirRefusalSaysToKeepTheId`).

The `float` has no right answer, whatever is stored. Let a table hold the `double` 0.1, and let the `float` nearest to 0.1 come under its ID. Its sender may have had 0.1, and be repeating. It may as well have had 0.1000000001, and be reusing the ID.
The requests are the same bytes, and one must be acknowledged and the other refused. Refusing loses nothing: the answer is `conflict`, and says how to have the full digits compared.

## Columns

Rows are logged in a schema, so their columns must be committed first. Whatever then refuses the write, such as a full node or a crash, leaves the columns. Dropping them again could drop another writer's values.
Only one atomic step over the table's head and a bucket's log would end this, and the store has none. `AddedColumnsTest` shows it with a full heap. The one cause that needed neither a fault nor an overload, a rate, [is fixed](limited-write-never-refused.md).

For the same reason, a schema change whose owners are not all told within 15 s stands, and gets 500. To an Iceberg client that means "outcome unknown", which is true. Answering 200 would promise that no owner still takes the old schema.
A refusal would be false, and the change cannot be taken back, as writes may have used it. Waiting longer only moves the same doubt to the client's own timeout. So 500 is the one true answer, and its message says that the table has been changed.
