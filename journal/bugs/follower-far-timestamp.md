# One far timestamp stopped every Python follower of its table

**Found by** the test of the feeds, on 0.4.0. A Kafka record had its timestamp in microseconds, which is the year 59009. `for row in follower` raised `OverflowError` on every try, and gave not even the rows before it.

**Cause:** Python's dates end with the year 9999, and the follower converted 1,024 rows at once.

**Fix:** such a date or timestamp is given as the number that is stored, at any depth, and the rest of its row as usual.

| Option | Verdict |
|---|---|
| Refuse such records | Arrow data and Java can write such times too, and tables already hold them |
| Raise once, and skip the row | A follower promises every row |
| Give pyarrow's scalar | Tried. It prints 2^61 microseconds as the year 9503, and printing a far date raises |

**Cost:** a batch with such a row is converted row by row. A program may get an `int` where it expects a `datetime`.

**Test:** `test_a_time_that_python_cannot_hold_stops_no_follower`.
