# Spark and Polars missed streamed rows that held NaN

**Found by** the test of the operator's tools, on 0.4.0. `heat > 100` gave the NaN in `firth scan`, and in both engines if the rows were imported, but not if they were streamed.

**Cause:** the footer had no bounds beside a NaN, but the manifest did. Iceberg's specification allows that, and these engines skip the file by them although they put NaN above every number.

**Fix:** a column with a NaN has no bounds in that file's manifest entry. An upper bound of infinity would keep some skipping, but Spark could give it as the column's `max()`.

**Cost:** filters on that column cannot skip the file. Entries of earlier releases keep their bounds until their files are merged or imported again.

**Test:** `ParquetEncoderTest` checks the metrics of random rows. It used to demand these bounds, and now forbids them.
