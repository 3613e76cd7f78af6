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

**Test:** `RetentionTest.rowsOfEveryHourToComeKeepNoOtherForTwiceItsAge`. Its case of one flush failed before. That of a hundred guards the merging of future files.

## The last of those rows

That fix left a gap, which its own test of 19 hourly rows showed. Once the last row's time had come, the file waited for that row as any other does, and its oldest row reached three times the age.

**Cause.** A file was looked at for a split only while its newest row lay in the future. Retention and the index of manifests each had that test, in words of their own.

| Option | Verdict |
|---|---|
| Look at every file whose rows span more than the age | Every file with one row of 1970 would be read at once. Not built. |
| Split whenever that is due before the whole file is | A fleet with one clock in 1970 and one an hour fast would have every file copied, to save that hour |
| **That, if it saves over an eighth of the age** | Chosen. Compaction already allows itself the same eighth. |

**Fix.** `MaxAge.dueMs` is the one rule for both. It goes by a file's bounds and the time in its name, so no file of a node is read before its split is due.

**Cost.** A fleet that has both an ancient clock and one that is fast by over an eighth of the age gets each file copied once. An imported file whose rows span more than the age has its time column read once. Entries that are already in the index of manifests keep their later times.

**Tests:** all five cases of `RetentionTest.norDoTheLastOfThem` failed before. `anAncientRowBesideOneOfASlightlyFastClockHasNoFileCopied` guards the eighth.
