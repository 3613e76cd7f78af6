# Rows for every time to come kept old rows

**Found by** the check of the changes to upkeep, in reading what a merged file of future times would do. On a real node with a retention of 20 s, one write had a row for each 5 s of the next 15 minutes. All were there after 102 s. With only the first and last row, the first went in time. The code was the same in 0.6.0.

**Cause.** A file was split only once all its rows whose time had come were too old. If another row's time keeps coming, that never happens before the last one's.

**Fix.** A split is also due once a row has twice the age and the file itself is older than the age. It takes out the rows that are too old.

| Option | Verdict |
|---|---|
| Split as soon as any row is too old | One robot whose clock says 1970 would have every new file copied. Not built. |
| Split once the file itself is too old | Rows from a clock that is an hour fast would stay for twice the age, not one hour more. Not built. |
| **That, but only if a row has twice the age** | Chosen |

**Cost.** Such a file is copied once in each age until its last row's time has come. A look at a file that is not yet due takes one more listing, for the time at which it was written.

**What is left.** Once the last row's time has come, the file waits for that row as any other does. Its oldest row can then reach three times the age. Splitting such files too would copy every file of a fleet that has one clock in 1970 and one an hour fast, so I did not build it. `RetentionTest.norDoTheLastOfThem` is expected to fail.

**Test:** `RetentionTest.rowsOfEveryHourToComeKeepNoOtherForTwiceItsAge`. Its case of one flush failed before. That of a hundred guards the merging of future files.
