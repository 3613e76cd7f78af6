# fastparquet's categories made Spark fail on an imported table

**Found by** the test of other systems' bug reports and file formats, on 0.4.0. With 305 rows of 200 categories, Spark's `SELECT` failed with an `EOFException`. With 304 it worked.

**Cause:** packed numbers come in groups of eight, and fastparquet does not fill the last one. Firth's decoder allows that, so the chunk was copied. Iceberg's vectorized reader does not.

**Fix:** the check that walks every run of levels and indexes now notes one that is cut short. The importer [converts such a chunk](../decisions/statistics-from-pages.md), and a node refuses it from a worker.
Levels in the deprecated encoding BIT_PACKED are treated alike.

**Cost:** the importer decodes such a chunk twice, since the flaw shows only in the first reading.

**Test:** `UnsafePagesTest.aLastGroupGetsItsPadding`.
