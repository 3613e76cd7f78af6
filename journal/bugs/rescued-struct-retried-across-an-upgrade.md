# A rescued row's retry was refused after the upgrade

**Found by** writing a row with a bad member of a struct to a node of 0.5.0, and sending it again after the upgrade. HTTP and both clients got `id_reused`. An upgrade stops all nodes, so that is just when writes are retried, and the message tells their senders to take another ID, which would double the rows.

**Cause:** structs are now [saved member by member](bad-member-emptied-its-struct.md), so the retry gave other rows than the first try. That had been accepted as the change's cost.

**Fix:** a refused retry is also read as 0.5.0 read it, as it already was for 0.4.0. No check of the first try's release is needed: the two readings differ only in bad rows, which hold their original bytes. Kafka's batches are known by a digest of their records, and never had the fault.

**Cost:** a write that is refused under a used ID, in a table that has ever converted rows, is converted three times for each earlier set of rules, in place of two. Equal results are compared only once.

**Tests:** `test_a_bad_row_that_was_stored_without_its_struct_stays_a_duplicate`. `FormatsAgreeTest` holds that reading to the checksum which 0.5.0 itself gives for 600 random tables.

## It came back, and was mended again

[The one migration](../decisions/one-migration.md) deleted that reading, and left a refusal with advice. To see what a robot would make of it, I had the Python client of 0.5.0 spool 16 odd writes for each of three tables that rescue rows, and send them to a node of 0.5.0. Copies of the spool, as after lost acknowledgements, were then sent to today's node.

| Client | Set aside as refused, of 48 stored writes | With the fix |
|---|---|---|
| 0.5.0 | 7 | 0 |
| Today's | 7 | 0 |

Nothing was stuck or doubled. But `flush` failed, `written` was false, and all seven had a bad member of a struct. Dotted keys, rows that were too wide and rows without a key were duplicates. Of 87 odd bodies that 0.5.0 had stored over HTTP, only the three with a byte that is not UTF-8 are still refused, which no client sends.

| Option | Verdict |
|---|---|
| A spool takes any used ID for its own stored write | It cannot reach robots that still run 0.5.0. And a machine that is cloned while it runs repeats its IDs, whose other rows would then be dropped in silence. |
| Answer `invalid`, after which old spools ask whether the ID is used | Other rows under a used ID must get `id_reused` |
| **Read a refused retry once more, without saving members** | 20 lines, as one more entry in the table's history of rules. 0.4.0's faults and 0.5.0's reading of bad bytes stay deleted. |

**The refusals that remain were not all clear.** Only `id_reused` had the advice. A protobuf number that 0.4.0 had cut, and that is now out of range, got a bare `invalid`. Its sender would mend it, get `id_reused`, and take a new ID. Every refusal that the search finds to be under a used ID now says that a repeat is stored, and must not get a new ID.

**Tests:** `test_a_bad_row_that_was_stored_without_its_struct_stays_a_duplicate` and `ReusedIdsTest.protobufThatAnEarlierReleaseReadAlikeIsNoDuplicate`.
