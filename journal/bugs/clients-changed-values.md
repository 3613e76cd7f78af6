# The clients stored other values than they were given

Found by both tests of the clients, and the test of imports. All were acknowledged.

| Given | Stored | Cause | Now |
|---|---|---|---|
| `Decimal(1007.62)` | 0 | pyarrow's rescale by over 38 digits | Quantized in Python, and refused if inexact |
| A frame's date, then a datetime; a time with a zone; a number among times | Cut or misread | pyarrow takes an object column's type from its first value | The column must hold one kind of value |
| NaN inside a frame's list | Null | `from_pandas` reaches into cells | Kept among numbers. A cell that is NaN is still null, as pandas means it |
| A Polars column of objects; a pandas period | Addresses; ordinals | Their Arrow storage is not their value | Refused |
| The year 12000, `True`, numpy's largest integers, a frame for a list, a map's key twice | 1972, 1.0, -1.0, its labels, both | No check | Refused |
| 1e-60 for a `float`; a long of 19 digits or 1e400 for a `double` (Java too) | 0, rounded, infinity | Plain narrowing | Refused, as the node does |
| In an import: numbers as text, tensors, list views, 16 letters for a UUID | Rounded, cut or misread | Only casts from numbers and times were checked | Text must keep its digits, extensions are checked by their storage or refused, and views are rebuilt |

Text for a float cannot be required to be exact, as "0.1" never is. It passes if the float, rounded to as many digits, spells it again. So "0.10000000000000001" passes and "9007199254740993" does not.

Two good writes were refused for like reasons. pyarrow cannot build its UUID type inside another, so dicts are built as bytes and cast. And a thread could meet pandas half imported.

It costs a walk in Python over a frame's object columns, and over text that is not spelled as pyarrow would spell its number. Neither was measured.

Tests: `test_python_values.py`, and `OutcomesTest.aNumberIsRefusedWhereItsColumnWouldChangeIt`.
