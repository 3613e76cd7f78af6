# An independent check of 0.4 under faults

A tester who wrote none of the code recorded what real clients sent and got back, and checked the record with a new checker.
No row was lost, doubled or altered, no write or import was partial, and no promised order was broken. The 15 s limit was missed, on overloaded cores.

## Promises checked

P1 to P6, W2, R1, R2, F1 and F2 of the [guarantees](../../docs/guarantees.md), and W3's rule that no good write is refused for good. From the rest of the manual:

- An idempotent Kafka producer's records arrive once and in order, until it restarts. It is stopped only after a failed record.
- A spooled write survives the death of its process.
- A Java write ends by its client's time limit.
- `--new-files`, `--replace` and `--replace-partitions` each make exactly one version, with the right rows.
- An erasure removes the matching rows that were acknowledged before it, and no rows that do not match.

## Method

Four nodes, the stand-in store at 50 to 200 ms and all clients shared six cores, on a machine that was also running other tests. Streaming tables had `firth.min-owners=4`.
One table was plain, and one took Kafka's records. On a third, the columns and the rules for misfit rows changed every few seconds. Relays between the processes cut links without a reset.

- **Writers:** HTTP in three formats, stock Flight, both clients with one key and many, both spools (killed every 4 to 25 s), and imports over HTTP and by command. Writers repeated old IDs, and raced for new ones.
- **Producers:** Java 4.4 and librdkafka 2.14. Some had bad records or timeouts of 2 to 6 s, and one sent equal records with equal timestamps.
- **Readers:** both followers, `firth tail`, HTTP pages, Kafka consumers, groups under both protocols, and PyIceberg. Four clients outside any group committed offsets, and two of them rewound.
- **Faults:** kills of one to four nodes, pauses of up to 30 s, drains, cuts between nodes and from the store, and late or lost store answers. They came alone and together, also during doublings, column changes and erasures.

| Run | Commit | Node memory | Rounds of faults | Their span |
|---|---|---|---|---|
| First | c612052d | 1000m | 17 | 380 s |
| Second | 2efe4a62 | 768m | 19 | 374 s |

The commits' code differs only in the check of `--where` conditions and in what `dev` prints. The spans include 5 s of calm between rounds.
Two shorter trials at 34be2c52 came first, and are not counted below. A bug in the harness lost most of one's record.

The checker was given a trial's record spoiled in 20 ways, such as a lost write, swapped offsets, a stale group offset and a missing file. It named the right fault each time. The scripts are not in this repository.

## Counts

| Checked in both runs | Count |
|---|---|
| Rows in the three tables | 574,999 |
| Writes; those with several keys | 33,925; 17,922 |
| Writes refused for a used ID; repeats with one value changed | 2,875; 808 |
| Versions; those read down to their files; catalog loads | 1,274; 863; 7,497 |
| Kafka records; those that failed; producers stopped | 188,906; 17,666; 48 |
| Rows given to followers and consumers | 2,827,089 |
| Offset commits; fetches | 7,293; 4,586 |
| Writes of mostly idle Java clients; those given up, within 3.15 s of a 3 s limit's start | 6,225; 423 |
| Writes of 1 to 12 MiB to the small nodes | 76 |
| Partitioned imports; their input files; commands killed | 40; 1,020; 22 |
| Imports over HTTP | 72 |
| Rows erased | 1,080 |

Every stopped producer was a librdkafka one with bad records or a short timeout, and reported a fatal error. No node ran out of memory.

## Findings

**After a fatal error, librdkafka can leave records without a delivery report.** Four of the 48 stops left 38 records so, through 90 s of `flush`. Four more records had no answer when their run ended.
A separate trial with its debug log showed the cause. It purges its queue once, and a batch that was under way is then queued for a retry that never comes. Calling `purge` reported the rest at once. The manual now says so.

**The checker flagged one record as out of order, and was too strict.** The record had timed out, its producer was stopped, and it landed behind a record of the next producer. Order is promised only until a restart.

## Time limits

The cores were 65 to 100% busy, mostly over 85%, and the load on the 32-core machine was 10 to 67. So these misses say little about a cluster with CPU to spare.

| What | Longest | Over the limit |
|---|---|---|
| Until visible | 6.8 s | 0 |
| Clients' writes to the table that kept changing | 82 s, in Python | 1,193, and one over HTTP |
| Clients' writes to the plain table | Not extracted | 108, of which 107 around the kill of all nodes, not counting the outage |
| Kafka records | 22.5 s | 642, all in the first run |
| Offset commits | 22.8 s | 2 |
| Stock Flight, which waits for a paused node | 33 s | 16 |

The changing table is a [known issue](../../README.md#time-limits). Its Python writes also waited 39 s in a round whose cores were only 65% busy.

## Not covered

- High rates, more than four nodes, and a real store. At this load, the pace of bundles was probably never the limit.
- Wrong clocks, tokens, TLS, drops, damage, restores, upgrades, `written` and engines' commits.
- Cuts between clients and nodes. Only pauses and cuts behind a node made commits late.
- An erasure's last steps, which remove history and objects. Both erasures were followed to `expiring`.
