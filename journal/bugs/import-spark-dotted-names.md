# The Spark example failed on a dot in a column's name

**Found by** the test of the import fixes. **How it showed.** `UNRESOLVED_COLUMN`, after the plan and before any part.

**Cause.** PySpark's `mapInArrow` looks each column up by its name, unquoted.

**Fix.** The columns go through it under numbered names, and get theirs back in the task.

**Test.** `test_the_example_takes_names_with_dots`. **Cost.** None.
