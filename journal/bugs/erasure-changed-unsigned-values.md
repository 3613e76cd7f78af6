# An erasure changed another robot's 4,000,000,000 to -294,967,296

**Found by** the test of upkeep, erasure and engines, on 0.4.0. PyIceberg had added a file with a `uint32` for a `long` column. The erasure then expired the original.

**Cause:** erasures copied other writers' files with Iceberg's generic reader and writer, which know none of the import's conversions.

**Fix:** `FileCopier` passes each column through [the import's conversions and writer](../decisions/statistics-from-pages.md), less the erased rows. `RecordCopier` is gone.
A value that its column cannot hold is an obstacle, whose text names the column and not the value.

An erasure differs from an import in three ways, since its file is in a table already:

- Dates in Spark's old calendar stay as they are, because that is how the table's readers show them.
- Nanoseconds are cut to the microseconds that the table's type has.
- An unsigned integer may fill a signed column of the same width, as PyIceberg allows, if its values fit.

| Option | Verdict |
|---|---|
| Teach Iceberg's reader each form | A second list of conversions, which would drift again |
| Convert the file as an import does, and then copy it as before | Holds whole row groups, and keeps the writer that [hid UUIDs](erasure-hid-rows-from-uuid-filters.md) |

**Cost:** a copy has no bounds of floats in its manifest entry, like an imported file. It keeps the columns that have been dropped from the table.

**Test:** `test_erase_values.py` compares every value that stays, in 21 columns of all types. Its rows are streamed, appended by PyIceberg, and imported and added in six forms, with milliseconds, nanoseconds, INT96 and unsigned integers.
On 0.4.0 it stops earlier, at three files that cannot be decoded.
