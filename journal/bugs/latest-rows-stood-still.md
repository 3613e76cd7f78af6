# The latest rows stood still, and passed for current

**Found by** reading the code, and then sending the field `_firth_origin` to a table that adds columns. From then on every round threw, and loads gave the old rows without a sign. One sender with `evolve` could so stop every robot's latest row.

**Causes.** A round's own last column had that fixed name. And only obstacles and the limit of size withdrew the rows: any other error was taken for one that passes.

**Fix.** The column takes a name that no column of the table has ever had. It is read by its ID, so stored versions are not affected. A round that fails with any exception but the cluster's own now withdraws the rows. The stored reason has only the exception's class, since its message might quote a row.

Refusing the name would have needed a rule in each way to add a column. Withdrawing after a minute of any failures would need no list of errors, but would turn a minute's trouble on the store into a read of the whole source.

**Tests:** in `LatestRowsTest`, `aColumnMayHaveTheNameOfTheirOwnLastOne` and `aRoundThatFailsByItselfWithdrawsThem`.
