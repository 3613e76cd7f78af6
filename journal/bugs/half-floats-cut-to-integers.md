# A frame's half floats were cut to integers

**Found by** the second test of the clients. In a pandas column of objects, a `float16` array beside the row `[0, 0]` was stored as `[0, 1]` for `[0.75, 1.5]`.

**Cause:** pyarrow takes a mix of Python's integers and `float16` or `longdouble` for integers. Trying every pair of 20 numbers showed two more: a `longdouble` beside a float was rounded, and a numpy duration beside an integer raised a bare `TypeError`.

**Fix:** where floats come with other types of number, all become Python's own first, exactly or not at all. That replaces the special case for `uint64`.

**Cost:** such a column is converted cell by cell.

**Test:** `test_any_two_numbers_are_kept_exactly_or_refused`.
