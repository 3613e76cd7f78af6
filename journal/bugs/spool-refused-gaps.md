# Python's `refused()` failed on a frame with NaN beside a large integer

**Found by** the test of the spool's fixes, before 0.5.0. `refused()` raised `invalid` for a cell of `[nanoseconds, NaN]`, and listed no later write. A decimal beside NaN did the same.

**Cause:** [the fix for gaps in frames](spool-pandas-gaps.md) made doubles of numbers whose column it did not know, and `refused()` knows no columns.

**Fix:** where there is no column and the numbers cannot be floats, they stay as they are, and NaN is a missing value.

**Cost:** the rule also holds for sending, so a spool sends such an unknown field with a null where it refused the write.

**Test:** `test_a_refused_frame_is_listed_with_nan_beside_a_number_that_is_no_float`, which failed before.
