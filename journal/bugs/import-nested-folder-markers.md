# Two folder markers that were missed

**Found by** the test of the import fixes. **How it showed.** The marker of a folder `day1.parquet/` below the input was refused as a Parquet file of no bytes, which 0.2.0 had taken. A marker whose folder held only `_temporary/` committed no rows, and reported success.

**Cause.** Only the input's own name could be a marker, and only if data lay below it.

**Fix.** One rule at every depth: an empty object with anything below its name is a marker. With nothing at all below, it cannot be told from an empty file, and counts as one.

**Test.** `FindingInputsTest.aMarkerIsNoFileAtAnyDepth`. **Cost.** None.
