# A head from before a doubling was believed

Found by the test of the fixes for damage. See also [evidence-of-damage.md](../decisions/evidence-of-damage.md).

**How it showed.** With no node up, a head went back to before a doubling, and only the upper half had had rows since. Nothing was named, writes hung, and the collector deleted the true head's metadata.

**Cause.** A bucket record's evidence was its offset alone, and only the old head's buckets were read. A split record was taken for a doubling in progress, whatever the head said.

**Fix.** `Evidence` carries the record's N, which the head must have or be doubling to. The check before a first swap and a lookup both apply it.

**Test.** `OldObjectStoriesTest.aHeadFromBeforeADoublingStopsItsTable`.

**Cost and limits.** No request is added for a sound table. By our reading, a head from the middle of a doubling still fits the lower halves' records, and looks like a backup that was restored on purpose. We did not try that case.
