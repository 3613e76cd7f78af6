# Cheaper writes from Python

## Problem

The checks that keep pyarrow from bending values ran in Python for each value, after a deep copy, and the dicts were then pickled and unpickled. An Arrow batch was serialized twice, and sent in two system calls.
The goals were 30 MB/s per core for writes of 5,000 dicts, and 40 for Arrow writes of 20 rows.

## Method

One process on one core writes the shapes of `measure/row_shapes.py` as fast as it can, to one node with a store of 50 to 200 ms: 0.7 s to warm up, and 2 s timed. Figures are MB of values for each second of the process's CPU.
The variants ran in turn, three times. The machine was shared, with a load of 20 to 40, and the same code varied by up to two times from one minute to another.
An earlier measurement, on another day, had given 6.4 and 8 for the code before.

## Dicts

| Change | 5,000 events | 20 events |
|---|---|---|
| Before | 12.6, 17.5, 10.9 | 5.1, 4.8, 4.3 |
| Only: check the types of a whole column at once | 19.3, 18.5, 20.2 | 8.2, 8.5, 8.6 |
| Only: neither copy nor trial-unpickle values of the standard library's types | 17.2, 21.2, 20.1 | 7.9, 9.0, 8.4 |
| Both, and the changes for Arrow | 43.4, 42.0, 54.6 | 13.3, 14.7, 17.6 |
| And keep the Arrow columns in place of a pickle, if they give the same dicts back | 68.5, 58.2, 65.4 | 12.9, 11.1, 11.2 |
| Final: the last only above 100 rows | The same code | 12.8, 14.2, 14.6 |

At worse moments the fourth row gave 19.6 to 36.2, and the fifth 35.0 to 45.3. That is why the fifth was added. It helps only flat rows that all have the same keys.
Five nested rows a write, which nothing was tuned to, went from 4.0, 3.6, 3.5 to 12.0, 9.5, 9.2. So small writes of dicts remain far below 30.

pyarrow alone takes about 6 ms for the 5,000 rows, which is 160 MB/s. Pickling without a memo, or 64 rows at a time, gained nothing clear: 6 to 9 ms against 7 to 10.

The check by column only recognises the usual case, and leaves all else to the check by row. `tests/test_python_columns.py` requires the same bytes, kept dicts or refusal from both.

## Arrow, 20 events

| Change | |
|---|---|
| Before | 21.9, 21.8, 20.4 |
| Only: search the serialized schema for pandas' periods before walking it | 24.2, 27.4, 20.2 |
| Only: serialize once, and without a stream if there is no dictionary | 34.9, 36.8, 34.2 |
| Only: join small frames, and wake the socket's thread once | 22.1, 21.0, 23.4 |
| All | 40.6, 39.6, 39.3 |

That is at the goal, not clearly past it. Of the 95 µs that are left, the caller's thread takes about 58, the pipeline 16 and the socket 15.
