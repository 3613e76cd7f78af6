# A spool that had not reached its table refused pandas frames with gaps

**Found by** the test of the clients, on 0.4.0. A frame had NaN inside a list or struct cell, for a long or a string. Spooled online it was stored with nulls. Spooled offline it was refused for good.

**Cause:** only the column's type says whether such a NaN is a value or a gap. Without a schema the writer chose "value", and stored the column as doubles.

## Fix

Where it has no type and the other values do not tell, the writer stores each value as a pair: the value without NaN, and whether it was NaN. The sender settles the pairs against the table (`_gaps.py`).

Turning NaN to null at the time of sending is simpler, but by then longs have become doubles, and `[2**60 + 1, nan]` or a decimal beside NaN has no Arrow form at all. Pickling the cells would lose numpy's types.

**Cost:** a dict for each such value while the table is unknown, and a look at the table if it lacks the column. A frame that 0.4.0 spooled as doubles is still refused.

**Test:** `test_nan_in_a_cell_means_the_same_whether_or_not_the_table_has_been_reached`.
