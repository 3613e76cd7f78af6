# Another writer's row lost its key if it had a `_timestamp`

**Found by** the test of the clients. Consumers get the table's key for a row that no producer wrote. With a `_timestamp`, which a topic's retention needs, they got none.

**Cause.** A timestamp was the only sign of a producer's record that had no key. The two rows were the same bytes, so one of them had to change.

| Option, by reasoning | Verdict |
|---|---|
| Fill `_key` in the other writers' rows | Stored rows would keep their answers. But Java's client encodes rows itself, and a retry across the upgrade would have another digest. |
| Refuse `_timestamp` from other writers | Their rows could then never age out |
| Give a keyless record an empty list of headers | Chosen. A batch's digest is of its records, and 0.6.0 reads the row as before. Only tables with a key column other than `_key` need it. |

**Cost.** Such a record that an earlier release stored now reaches consumers with the table's key, for as long as the history keeps it. Nothing in the row tells it from the other kind.

**Test:** `RecordKeysTest.onlyAProducersRecordLacksTheTablesKey`.
