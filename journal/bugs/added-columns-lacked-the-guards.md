# Columns that an import added lacked the guards of inferred ones

**Found by** loading the same two nights into a table that an import had made, and into one that was made by hand with `firth.unknown-fields=add`.

| The first night | Later | What happened | Now |
|---|---|---|---|
| `code` is `12` | `0012` | It was stored as 12, with exit 0 | Refused |
| `at` has no zone | `10:00+02:00` | It was stored as 08:00, beside local times | Refused |
| `lidar` is empty, in a table with streams | A robot sends 7.5 | The column was a string, so the robot's writes were refused, and so was the next import | The first import stops, and adds nothing |

**Cause.** `firth.inferred-columns` spoke of the whole table, and only the import that made a table set it. And a string that stands in for an empty column can get its true type only in a table without streams.

**Fix.** The property can also list field IDs. Setting it to `true` would have taken one line, but a `double` that the user had chosen would then have stopped rounding, on the night that some other column came.

Leaving the empty column out unasked would spare the job its stop. But the columns to skip are options of the job, which a resumed run must repeat.

An import also tried to widen a column by which a streaming table had once been partitioned. The catalog refused that, and the new columns with it. Such a column now stays as it is.

**Tests:** `test_an_added_column_changes_no_later_value`, `test_a_column_that_once_partitioned_a_stream_stays_narrow` and `test_an_empty_column_does_not_fix_the_type_of_a_streamed_field`.
