# The Python client changed two odd cells, and a spool could not read a binned frame

**Found by** the fourth test of the clients.

| How it showed | Cause | Fix |
|---|---|---|
| A `datetime64[10ms]` of 2027, in a column of objects, was stored as 1975 | pyarrow ignores a unit's multiple | It is refused |
| After `{"x": 0.0}`, the cell `{b"x": 1.5}` was stored with a null | pyarrow looks for one spelling of a key | A key must be a `str` |
| A spool confirmed a column from `pandas.cut`, and never sent it | pyarrow writes a dictionary of an extension type, but cannot read it | The spool stores such a column's plain values. It also reads each frame back before it confirms it, and refuses one that fails. |

**Cost:** one more parse of each spooled frame's headers, which was not measured.

Such a frame that 0.4.0 spooled was never sent, and `refused()` raised at its file. If a frame cannot be read, the spool now hides the name of the intervals' type from pyarrow, which then gives their plain values. `test_a_binned_frame_that_the_last_release_spooled_is_listed_as_refused` shows it.
Listing it with no rows was turned down, since a program that writes refused rows again would then delete the only copy.

**Tests,** which fail without the fixes: `test_cells_that_pyarrow_would_misread_are_refused` and `test_a_spool_takes_only_what_it_can_read_back`.
