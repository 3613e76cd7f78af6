# Rescued fields had wrong or equal paths

**Found by** the test of the clients, on 0.4.0. New fields in a list of lists were rescued as `{"grid[0].u":1,"grid[0].u":2}`, of which a JSON reader keeps one.

**Cause:** an item's index replaced the path up to the next dot, and so also the index that the inner collection had put there.

**Fix:** it replaces just the element's own path. The search for the same mistake found more:

| Fault | Found by | Now |
|---|---|---|
| Arrow named a map's value by its position. Maps are stored sorted, so the path could name another entry. | Reading, and `FormatsAgreeTest` | It is named by its key |
| An unknown field given twice, or one named `a.b` beside a struct's, shared a path | Reading | The row is bad. Escaping such names would have changed the paths of every label with a dot. |
| A rescued Arrow `date64` lost its time of day, and a time past midnight its days | Reading | The count is kept |
| `add` made a `long` column for an Arrow duration, and then refused every value | A lead of the test of other systems' bug reports | No column is added |
| Of a map's repeated keys, `_bad_reason` named one by a hash that each process seeds. So a retry on another node could get `id_reused`. | Reading | It names the first repeat |

**Cost:** queries that read `_rescued` by the old paths must change. A retry of a write that 0.4.0 stored [stays a duplicate](../decisions/protobuf-straight-to-rows.md), except for the last fault, whose reason was random.

**Tests:** `FormatsAgreeTest`, `ConversionTest.twoUnknownFieldsWithOnePathMakeABadRow` and `everyNodeNamesTheSameOfAMapsRepeatedKeys`, and `test_arrow_values_that_no_column_holds_are_kept_whole`. Each fails on 0.4.0.

**Leads that are no changed values:** a quoted `"1.5"` for a double is refused, as the manual says. A JSON key of over 50,000 bytes is still refused, now in Firth's words, and the manual has the limit.
