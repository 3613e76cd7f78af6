# Python's spool called a stored frame refused after a column was added

**Found by** the test of the spool's fixes, before 0.5.0. A table rescued a frame's unknown field `[1, NaN]`, and then got the column `list<long>`. A copy of the spool sent the write again, and set it aside with `id_reused`.

**Cause:** [the fix for gaps in frames](spool-pandas-gaps.md) decides what NaN means at each sending, so the repeat had other rows.

**Fix:** for such a frame alone, `id_reused` counts as stored if the table knows the ID. A spool makes its own IDs, and already reasons so about a write that no longer fits.

**Cost:** one more request for such a repeat. If a program itself used a spool's ID for other rows, that frame's refusal would be hidden.

**Test:** `test_a_stored_frame_is_not_refused_once_a_new_column_gives_its_nan_another_meaning`, which failed before.
