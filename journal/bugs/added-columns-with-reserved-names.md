# An added field could break engines, or replace a Kafka record

**Found by** the test of the clients, on 0.4.0, in tables with `unknown-fields=add`. One row with a field `_deleted` made Spark's `SELECT *` fail, and one with `__filename` PyIceberg's scan. In a table of Kafka's JSON, a field `_value` became the column of raw values, so consumers got only its text.

**Cause:** `NewColumns` reserved only five of Firth's own names.

**Fix:** at the top level it also reserves the names of Iceberg's metadata columns, as the library lists them, and the four that Arrow's datasets add. In a table that takes records, it reserves Kafka's. Such a row is bad, like any whose field cannot be added.
Reserving every name with a leading underscore was not built, since senders use names such as `_id` and `_time`.

**Not mended:** a table that already has such a column keeps it.

**Test:** `ConversionTest.aNameThatEnginesOrKafkaUseIsAddedOnlyInsideAStruct`, which fails on 0.4.0.
