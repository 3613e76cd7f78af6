# Spark's `max()` was a value that no row had

**Found by** the test of the engines, in 0.2.0. **How it showed.** `min()` and `max()` of a streamed `fixed(32)` had 16 bytes.

**Cause.** Spark answers them from the manifests. It knows that the bounds of strings and of `binary` are cut, but Firth cut those of a `fixed` too.

**Fix.** They are whole up to 64 bytes, and absent above. A reported file's bounds are left out if its writer has cut them.

**Test.** `test_spark_finds_ranges_of_uuids_and_the_ends_of_fixed_bytes`. **Cost.** Longer entries in manifests. Older tables [must be rewritten](bounds-of-uuids.md#tables-that-a-release-wrote).
