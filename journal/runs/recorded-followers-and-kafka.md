# Followers and Kafka clients, recorded under faults

## Method

Three or four nodes ran on the stand-in store at 50-200 ms, with relays that could cut each link. Clients recorded all that they sent and got.
A checker that shares nothing with `audit/` compared that with PyIceberg's scan of the final tables. Neither is in this repository.

| | |
|---|---|
| Writers | Idempotent producers of kafka-clients 4.4 and librdkafka 2.14, some with bad records or a timeout of 6 s; HTTP, Flight, both clients and both spools, with many keys, repeats, and fields that are added or rescued |
| Readers | Both clients' followers, also resumed; `firth tail`, killed every 70 s; HTTP reads at random offsets; both Kafka consumers; eager, cooperative, static and `consumer` groups with a member that comes and goes |
| Faults | Kills, chains of two, pauses of up to 30 s, drains, restarts of all, cuts between nodes and from the store, store errors, late puts |
| Meanwhile | Doublings, added, renamed and widened columns, compaction, thinned history, imports, and a drop with a new table of the name |

| Promise | Check |
|---|---|
| Nothing acknowledged is lost, doubled, changed or reordered | Each record and write is in the table once, whole, in order and at its reported offset |
| Readers get the table's rows | Each row equals the table's at its offset. No reader has a gap or a repeat, and each reaches the end. |
| No false end | `latest` and an empty page lie above all earlier acknowledgements. `earliest` and a start by time miss no row. No offset is out of range. |
| A committed offset never goes back | No fetch of it, and no member's start, is below an earlier answered commit |
| A drop | Followers get `not_found`, and groups get every row of the new table |

Eleven faults were planted in one record, one at a time, such as a skipped row, a lost record, a false end and a commit set back. The checker named each.

## Bugs

| Seen | Cause | Now |
|---|---|---|
| A librdkafka producer with no failed record had 5 records doubled, and 1 in a second run | A slow success cleared the note that a redirected batch was to be sent again, so the next batch was told of a gap. The client then renumbered the unanswered batches of all its partitions. | Fixed |
| A Java producer had 8 records doubled, twice | A bad batch was refused while earlier ones were in doubt | [Fixed](../bugs/refused-batch-doubled-another.md) |
| A Java producer retried one batch until the run ended | The same note named a batch that had since been renumbered | Fixed |
| A `consumer` group skipped 1,249 rows of a table that was made again | Members that had seen the table missing no longer counted as its readers, so their retried commits were taken | Fixed |
| Python followers died with `AttributeError` | A draining node closes the connection on which it was found | Fixed |
| Java followers waited up to 14 s after all nodes were back, and `firth tail` once 29 s | Learned addresses refused the old cluster tag, and the client kept picking them. The 29 s was not traced. | Fixed: a seed is asked for the tag |
| librdkafka producers with refused or expired records had 592 of 30,264 doubled. 40 that were reported refused were in the table. | Any failed record makes it renumber all batches in doubt | [Fixed later](../bugs/librdkafka-renumbered-logged-records.md) |

One rule, in `EarlierBatches`, replaced the note and the list of deferred refusals. With the same faults, eight librdkafka producers logged a skipped sequence in 8 and 12 lines before it, and in none after.

For the last bug, two ways were considered and not built. Comparing a new epoch's batch with earlier ones would drop records that are truly equal, and librdkafka may batch them anew.
A fatal error for every bad record would stop producers that go on with Kafka, and would not help with timeouts.

## Time

The cores were shared and mostly over 80% busy, so these figures prove neither limit. In a run with every kind of client at 35 to 83%, through ten faults:

| | Longest wait |
|---|---|
| Until visible | 5.2 s |
| Followers, and Kafka producers | 11 s, and under 13 s |
| Firth's writers, in a split, on a table whose rules and columns changed every few seconds | 21.8 s, a known miss |
| A stock Flight client, which does not leave a silent node | 31 s in a pause, and 15.2 s when its node was cut off |
| Groups | 59 s and 47 s, each after a member closed while it joined and was awaited for its session; 19.5 s when a cut followed a restart of all |

In another run, failovers kept renewing such sessions, and two groups had partitions unread for one and two minutes when it ended.

## After the fixes

No run had a lost, doubled or wrong row. None had a librdkafka producer with failed records.

| Run | Waits over 15 s, but for stock Flight |
|---|---|
| Kafka clients behind one balancer, seven faults | librdkafka: 15.8 s to produce in a split, and 16.4 s to commit when a pause and a kill met slow puts |
| Readers at random offsets, through an erasure and three faults | None |
| Every kind of client, eight faults, 81,117 rows, at 868bba92 | Java's and Python's writes to the table whose columns kept changing, after all nodes were drained and back: up to 24.6 s. The cause was not traced. |

## Also seen, and not covered

- librdkafka's producer stopped with a fatal error in three of five runs in which its table was made again.
- My first check of a Kafka search by time was wrong: it ignored the records' own timestamps.
- A process of librdkafka clients died once without a message while all nodes restarted. It did not recur without the admin client.
- Not covered: tokens, TLS, raw values, and enough bytes to push rows out of an owner's memory.
