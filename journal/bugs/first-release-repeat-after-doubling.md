# A repeat of a write of 0.1.0 got 503 for minutes after a doubling

**Found by** the test of the operator's tools. Within a minute of a write of several keys came an upgrade and a doubling, and then a drain. Each repeat got "now has 32 buckets".

**Cause.** Such an ID has a digest only while an owner remembers its details. One half's owner did, and asked for the write as it was first split. The other's did not, and took a share that is wider than its bucket only if a digest gave the number of buckets.

**Fix.** Release 0.1.0 had no doublings, so an ID without a digest was split by the table's first number of buckets. A share that fits that split is looked for in the table, as any repeat under such an ID is. It can add no rows.

**Test.** `FirstReleaseIdsTest.aRepeatThatIsSplitAsBeforeADoublingIsSoughtInTheTable`, after one doubling and after two, with the same rows and with others.

**Cost.** None.
