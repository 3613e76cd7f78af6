# Behind an old tag, history grew without end

**Found by** the test of [true snapshots](../decisions/true-snapshots.md), whose fix caused it. With one old tag, 40 passes of retention left over 80 snapshots, and none ever went.

**Cause.** A tag is a start for incremental reads, so all that follows it stays, and versions that take rows away cannot be joined.

Three things cannot all hold: that the tag is a start, that each snapshot is a true state, and that the metadata is bounded. A start needs every later file to be added by some append. Two files that were never in the table together then need two appends.

| Give up | Verdict |
|---|---|
| True states, past the age limit | A read by such a snapshot's ID is silently wrong, as in 0.2.0 |
| The bound | The table's commits slow down, and then fail |
| **The start, past a limit** | Chosen. It is a loud error, and what any Iceberg table does once a tag's successors expire. |

**Fix.** A table keeps `firth.recent-snapshots` such versions past the age limit. A run with an older one gives way to a root. The count is for the table: one for each tag would let daily tags grow it again.

The test of this fix found the default of 200 needlessly low, since nodes allow about 10,000 snapshots. It is now 1,000, unless the table asks for fewer recent versions than the default.
That costs up to 4,000 snapshots behind an old tag, where it was 800. `OldTagsTest.byDefaultATagStaysAStartThroughMoreDeletesThanThereAreRecentVersions` shows it.

**Cost.** With retention that drops files 96 times a day, a tag is a start for about seven days, unless the property is raised. It stays readable, and no longer holds the rows that retention removed.

**Tests.** The first three of `OldTagsTest`.
