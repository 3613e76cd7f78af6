# An erasure could not end in a table partitioned by a fixed column

**Found by** the test of upkeep, erasure and engines, on 0.4.0. It said that a sound file "cannot be decoded (ClassCastException)".

**Cause:** the partition's value was put into each row as a `ByteBuffer`, where Iceberg's writer needs a `byte[]`.

**Fix:** it went with [the second reader and writer](erasure-changed-unsigned-values.md), at no further cost. A partition's values now serve only to test the condition, and a copy has the columns of its original.

**Test:** `ForeignFileErasureTest.aCopyStaysInItsPartition`, for seven types.
