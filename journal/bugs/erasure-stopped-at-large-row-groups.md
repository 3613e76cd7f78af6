# An erasure stopped at a row group that Firth had imported

**Found by** [a run of erasures as a user](../runs/erasing-as-a-user.md). A row group of over a thirtieth of a node's memory was an obstacle, and pyarrow's defaults make such groups.

**Cause:** Iceberg's reader needs all of a row group in memory.

**Fix:** a column is read 8 MiB at a time, and a copy takes a range of rows that aims at a quarter of its memory. The next copy resumes in each column where the last one stopped.
Rows can differ in size by any factor, so a copy that outgrows its memory is given up and tried with half the rows.

Reading each chunk from its start for every copy would be simpler, but a row group of 2 GB would be read about 30 times over on a node of 2 GB.

**Cost:** up to 8 MiB of each column is read again for every copy.

**Test:** `ForeignFileErasureTest.aRowGroupThatIsLargerThanACopyIsSplit`.
