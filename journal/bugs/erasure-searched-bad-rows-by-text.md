# An erasure ended with a robot's bad rows left

**Found by** the test of the tables. After `_bad_row` was renamed or dropped, an erasure ended as `erased` with the robot's torn line in a live file. It also suspected, from reading, that a key with a quote or a backslash would be missed. The manual listed more: values that are escaped, cut short or under another name.

**Cause.** Two guesses. The columns of rescued data were found by their names in the current schema, where a new, empty column takes the name at once. And a bad row was spared unless a search of its text found the value. That search had been mended four times.

**Fix.** The columns are found by ID in all schemas. The patterns are gone, and the burden is turned round: a bad row is spared only if its original parses as one JSON object, without repeated names, whose field fails the condition. `_rescued` is parsed too, so escapes hide nothing, and the asked text is doubted under any name.

The same mistake was in Kafka's fetches. After a rename of `_bad_row`, consumers got an earlier bad record's salvaged columns in place of its value. They now find the column by ID too.

| Option | Verdict |
|---|---|
| Refuse to rename or drop these columns | Does nothing for tables that have done so, and takes away a way to be rid of them |
| Make every bad row an obstacle | The common bad row is whole JSON with one value of the wrong type, and its key is beyond doubt |
| Store where each key came from | Does nothing for stored rows, and a line's key is no proof if another line was joined to it |
| **Spare a row only on proof from its original** | Chosen. [An earlier fix](erasure-trusted-a-key-from-an-id.md) turned this down as a nuisance, but `erased` must be true. |

**Cost.** A table with torn lines or bad protobuf messages must erase those first, whoever sent them. A key that is no string, whole number or UUID is never proven.

**What stays.** A sink's summary, a view's text and the times of offsets are not rows, and no condition can be tested on them. An upload that a paused process finishes after the last listing cannot be stopped: the store has no way to refuse a key that nobody knows yet. The manual lists these. A dropped `_bad_row` is still hidden from consumers, like any dropped column.

**Tests:** `ErasureTest.everyBadRowThatIsNotProvenToBeAnothersIsNamed`, `soIsOneWhoseColumnHasBeenRenamedOrDropped`, `soIsAnUnknownFieldThatIsEscapedOrHasAnotherName`, and `ConsumerTest.aRescuedRecordKeepsItsValueWhenThatColumnIsRenamed`. `rescuedRowsThatCannotMatchStayAndAreNoObstacle` spared torn lines, and now has only rows that are proven.
