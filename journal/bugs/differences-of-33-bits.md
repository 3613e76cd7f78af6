# DuckDB's integers made an imported table unreadable

**Found by** the test of other systems' bug reports and file formats, on 0.4.0. DuckDB 1.5.1 wrote widely spread 32-bit integers with `parquet_version v2`. The import committed, and every scan by PyIceberg failed.

**Cause:** the importer copied whatever Parquet's Java decoder could read. That decoder takes differences of more bits than the values have, and Arrow's does not.

**Fix:** the importer [copies only plain and dictionary pages](../decisions/statistics-from-pages.md). A node still takes DELTA pages from workers, unless their differences are too wide.

**Cost:** an input with three DELTA columns of eight takes 27.6 CPU seconds, and took 12.7. Converting only the faulty pages would save that, but would guard against this one fault alone.

**Test:** `UnsafePagesTest.differencesOf33BitsAreEncodedAgain`.
