# A burst of new fields made a Python writer give good writes up

**Found by** the test of the clients, with no fault. One writer made 3,000 writes, and every 50th had a new field. On a store of 50 to 200 ms, 950 to 1,000 of them were given up after two minutes. **It is mended only in part.**

**Cause.** Each new column cost about 3 s, in two parts.

1. Dicts that do not fit go as typed JSON, and a node turned any such batch of an earlier revision back. So after each new column the writer closed its stream, converted all that waited, and sent it again.
2. The column's commit, for which the stream's later writes wait.

**Fix of the first.** A schema tells the client only which lists of pairs are maps. So a node takes outdated typed JSON unless a field has been dropped or widened, or shares a name, or a map has come under a new name. Nothing then tells the writer of the new columns, so one that sends typed JSON looks the table up every 5 s, and goes back to Arrow.

The same burst now ended after 108 s with no write given up, in one run on a busy machine. That is 1.8 s for each column, so about 70 of them in one burst would still pass the limit.

**The second is open.** Neither option was built:

| Option | Why not |
|---|---|
| Add the columns of all waiting writes in one commit | It is the right one. But a node asks for a stream's next message only when the last has been submitted, and its order and its accounts of memory rest on that. Each write would also need its check for a retry first. |
| Count the two minutes from the last acknowledgement | No write would be given up, but none would be sooner, and a call would have no bound on its time |

**Cost.** A writer whose dicts do not fit makes one more request every 5 s. The last release's Python client goes on sending a new field as typed JSON, which is slower than Arrow, until it next looks the table up.

**Tests.** `test_a_burst_of_new_fields_is_converted_once`, `test_pairs_for_a_column_that_has_since_become_a_map` and `ChangedFieldsTest.typedJsonOutlivesNewColumnsUnlessTheyBringAMapOrItsName`. `test_waiting_writes_get_their_columns_together` is expected to fail. `test_dicts_that_still_fit_do_not_overtake_those_that_are_turned_back` now adds a map, since a `long` no longer turns its write back.
