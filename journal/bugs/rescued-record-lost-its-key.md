# A rescued Kafka record lost its key

**Found by** the test of Kafka and followers. A table declared `_key string` and rescued bad rows. A record whose key was not UTF-8 was acknowledged, and its key was kept nowhere. A timestamp in nanoseconds was lost in the same way.

**Cause:** a rescue drops each value that does not fit, because `_bad_row` has the original. For a Kafka record, `_bad_row` has only the value. A header whose name is not UTF-8 had the same fault, and cost the record all its headers.

**Fix:** a record whose key, timestamp or headers do not fit is refused, with the column's name, even where rows are rescued.

Putting the whole record in `_bad_row` was not built. Consumers get that column as the record's value, and stored rows would have had two meanings.

**Cost:** such a record fails its batch.

**Test:** `ProduceTest.aRecordIsRescuedOnlyIfAllOfItCanBeKept`.
