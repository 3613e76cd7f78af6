# The reproductions of known faults, the archive, and upgrades from real releases

Each script shows one fault on real processes. They ran once at cf9f45c2, twelve at a time on 16 cores, in 13 minutes. Most take 10 to 60 s, and the longest 222 s.

| Scripts | Held | Time in all |
|---|---|---|
| 40 of lost rows, wrong answers, stopped clients, ordinary files, engines and operating in 0.5.0 | 36 | 1,642 s |
| 38 of those without their triggers | 37 | 1,275 s |
| 101 of lost rows, wrong answers, fatal inputs and tokens in 0.4.0 | 97 | 3,824 s |

The 24 scripts that judge time limits, overload and failover were no part of this run, nor were the other scripts' controls.

None shows a lost or doubled row. Three show known issues of the product.

| Script | What it saw | Why |
|---|---|---|
| An import of history leaves small files | 2,000 files for 100 days | Merging them was never built |
| Its control, with one part | 1,600 files | A part makes a file for each core and partition: 500 on five cores, and 300 on three. The script allows 400, and holds on four cores. |
| A first value of `0` spoils a column | 21 of 22 rows were bad | The fix is `firth.unknown-fields.whole-numbers=double`, which is not the default. A copy that sets it holds. |
| A refused record stops librdkafka | The producer went on, and one equal record failed | To store that record would [double another producer's](../decisions/renumbered-records.md), whose requests are the same bytes |

Five assume what the manual does not promise.

| Script | What it saw | Why |
|---|---|---|
| A robot's latest state | 10 of 40 old states | It has the manual's [former query](../bugs/latest-state-by-offset.md) written into it. A copy that goes by a counter holds. |
| An upgrade under load | The new node would not join. After a stop of all, 12,556 rows had arrived once each. | It rolls from 0.4.0, and upgrades roll only from 0.6.0 on |
| A search by time skips a backlog | Offset 100 | [That is Kafka's answer](../bugs/search-by-time-was-not-kafkas.md) |
| Members keep an old table's offsets | All 300 rows, none twice, from offset 10,000,000,000 | It requires a first offset of 0. A copy with the new origin holds. |
| An erasure hides rows from filters on UUIDs | Spark's `DELETE` was refused, so it could not tell | Its catalog has no `token`, without which that refusal is a known issue. A copy with one holds. |

A run at e8e0d285, three at a time on five cores, had the same verdicts. There Trino's three scripts first raced to unpack Trino, and held once that was done. An earlier run of 118 of the scripts, at f3ebacfc, had five of these eight.

## The archive

It was built at cf9f45c2, unpacked outside the checkout, and run on 16 cores.

| Run | Promises | Longest acknowledgement | Longest until visible |
|---|---|---|---|
| `firth demo` | All held | 3.3 s | 6.1 s |
| `fleet-gateways-kill` with a fiftieth of its bytes: 32 MB/s, 1,020 clients, 36 tables, four nodes, an import and a kill | All held | 3.4 s | 5.1 s |

The Python client installed from an earlier build's archive and from a git URL, both with `--no-deps`. PyPI was out of reach, so pip never fetched pyarrow.

The kept store `0.6.0.jsonl` is byte for byte what cf9f45c2 writes. There is no `tests/stores/0.6.0.tar.xz` yet, as that needs the release's commit. Its roster would also name addresses that a node of the same format may dial, so its test must own those ports.

## The manual's upgrade from 0.5.0

Three nodes of 0.5.0's archive ran with tokens. We followed docs/upgrade.md, with its backup, to an archive of 2b1ff5fc.

| Across the stop | Result |
|---|---|
| 0.5.0's Python spool and follower kept running, and a new spool joined them | 4,721 rows, each once in the table and at the follower |
| A Kafka group | It went on at its committed offsets |
| A repeated HTTP write, `firth write --writer` and `--new-files` | Nothing was added twice |
| A new node beside old ones, and an old one afterwards | Each was refused as the page says |
| `firth dev` on 0.5.0's folder | It had the old row |
| The new `firth status` on the old nodes | [A stack trace](../bugs/status-of-earlier-nodes.md), since fixed |

## Upgrades

These ran earlier, just after [the migration](../decisions/one-migration.md) was in place.

| Check | Result |
|---|---|
| `audit.upgrade RELEASE:drain` for 0.3.0, 0.4.0 and 0.5.0 | Every check held, on 11,483 to 23,347 rows |
| The same for 0.1.0 and 0.2.0 | Both first failed, on [a rerun of `firth write`](../bugs/ids-without-digests.md). With the fix, every check held, on 16,488 and 19,777 rows. |
| The five kept stores of kills, all at once on three cores | Four held. On 0.5.0's, the audit's first commit got "held up, send it again", which it does not do. Alone, that held too. |
| 0.5.0's Java and Python spools write while its two nodes are killed and today's start | 2,400 rows, each once. Its `write`, `scan` and `status` worked. |

## A ticket that collided

In one of 1,000 seeds with producers, a repeat got its first try's answer and was not called a duplicate. The two sendings had drawn tickets whose top 32 bits were equal, and only those are logged. No row was added. I changed nothing, as the chance is one in four billion for each repeat.
