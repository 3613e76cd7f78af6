# Cells of frames were refused, or changed

Found by the test of the fixes for changing tables.

- A NaN for a missing string or int inside a struct was refused, as was `pd.NA` beside a NaN. One switch of pyarrow's decided for the whole column whether NaN is a value. The cells alone cannot tell, so the table's type at each path now does: NaN is a value only in a `float` or `double`. For a path that the client does not know by that name, the other values there decide.
- A `uint64` among floats wrapped to -1.0. It is now exact or refused.
- A masked array's hidden values were stored. They are now nulls.
- Periods in an Arrow table were stored as ordinals. They are now refused, as in a frame.

Cost: a column of objects with any of the first three is copied cell by cell. Tests: `test_python_frames.py`.
