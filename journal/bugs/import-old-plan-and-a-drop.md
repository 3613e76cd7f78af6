# An import that 0.2.0 planned could not finish after a column was dropped

**Found by** reading.

**Cause.** Such a plan pins no schema. Workers passed over every schema with a dropped column, since nothing shows whether the drop came after the plan.

**Fix.** They use those schemas too, as long as each name means the column that had it last. Either way the table no longer wants that column's values.

**Test.** `test_a_plan_that_pins_no_schema_outlasts_a_rename_and_a_drop`.

**Cost.** For such a plan, a column that was dropped even before it is left out without an error.
