# An erasure left the rows of a file with times in milliseconds

**Found by** the test of upkeep, erasure and engines, on 0.4.0. `firth scan` counted five rows, `firth erase` exited with 0, and all five stayed.

**Cause:** row groups were skipped by comparing the footer's milliseconds with the condition's microseconds.
Files were skipped by their manifest entries in the same way, and those can hold milliseconds or [false bounds](false-bounds-of-decimals.md) too.

**Fix:** the condition's columns are read through the import's conversions. No footer's statistics are used. A manifest's bounds count only for a file that a node wrote, or that a node cannot read.

| Option | Verdict |
|---|---|
| Scale the footer's bounds | Mends units, and not false bounds |
| Believe the bounds of imported files | Nothing tells them from those that 0.4.0 imported, or that a worker vouched for |
| Name every file outside the store as an obstacle | Would stop erasures that work today, where bounds rule the file out |

**Cost:** the first column of the condition is read in every imported or engine's file, unless an identity partition rules the file out. Later columns are read only in row groups that still have candidates. This was not measured on a large table.

**Tests:** `test_erase_values.py`, whose condition is on a time in every unit, and `ForeignFileErasureTest.falseBoundsInAManifestHideNoRow`.
