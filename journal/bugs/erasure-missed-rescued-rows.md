# An erasure ended while a malformed rescued row still had the values

**Found by** [erasing as a user](../runs/erasing-as-a-user.md). The line `{"n": 0,, "robot": 1, ...}` was rescued with the robot 0 and its whole text in `_bad_row`. An erasure of `robot=1` ended as `erased`, and the text stayed.

**Cause.** The condition was tested against the null or zero that a rescue stores for a value that it cannot read.

**Fix.** Such a row is now an obstacle, if every other value fits the condition and its text holds each value that the condition names with `=`. Files with rescued rows are no longer skipped by their bounds, or by a partition of zero.

| Option | Verdict |
|---|---|
| Erase every row whose text holds the value | `robot=1` would erase another robot's row with `"n": 1`, for good |
| Blank the text of all rescued rows, as for an import's bad rows | The import's input still has those. A rescued row is the only copy. |
| Name every malformed row | One robot's bad firmware would block every erasure |
| **Name those whose text holds the value** | Chosen. A wrong match costs a look, and no data. |

The text is searched only for strings and whole numbers that no format escapes. For other values, for ranges and for binary originals, any unread value counts.

**Cost.** In a table that rescues rows, an erasure also reads `_bad_row`. Another's row that is wrongly named must be deleted, or mended and sent again, before the erasure ends.

**Tests:** `ErasureTest.aMalformedRowThatMayMatchIsNamedUntilItIsGone`, which replaces a test that expected the row to go unasked, and `rescuedRowsThatCannotMatchStayAndAreNoObstacle`.
