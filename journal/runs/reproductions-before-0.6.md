# The reproductions of known faults, and upgrades from real releases

Each script shows one fault on real processes. They ran once, two at a time, on three cores that builds also used, at f3ebacfc.

| Scripts | Held |
|---|---|
| 18 of lost rows, wrong answers and stopped clients in 0.5.0 | 17 |
| The same without their triggers | 18 |
| 100 of lost rows, wrong answers, fatal inputs and tokens in 0.4.0 | 96 |

None of the other five shows a fault of the product.

| Script | What it saw | Why it is wrong |
|---|---|---|
| A robot's latest state | 10 of 40 old states | It has the manual's [former query](../bugs/latest-state-by-offset.md) written into it |
| A refused record stops librdkafka | The producer went on, and one equal record failed | To store that record would [double another producer's](../decisions/renumbered-records.md), whose requests are the same bytes |
| A search by time skips a backlog | Offset 100 | [That is Kafka's answer](../bugs/search-by-time-was-not-kafkas.md) |
| Members keep an old table's offsets | All 300 rows, once and in order, from offset 10,000,000,000 | It requires a first offset of 0. A copy with the new origin holds. |
| An erasure hides rows from filters on UUIDs | Spark's `DELETE` was refused, so it could not tell | Its catalog has no `token`, without which that refusal is a known issue. A copy with one holds. |

## Upgrades

These ran with [the migration](../decisions/one-migration.md) in place.

| Check | Result |
|---|---|
| `audit.upgrade RELEASE:drain` for 0.3.0, 0.4.0 and 0.5.0 | Every check held, on 11,483 to 23,347 rows |
| The same for 0.1.0 and 0.2.0 | Both first failed, on [a rerun of `firth write`](../bugs/ids-without-digests.md). With the fix, every check held, on 16,488 and 19,777 rows. |
| The five kept stores of kills, all at once on three cores | Four held. On 0.5.0's, the audit's first commit got "held up, send it again", which it does not do. Alone, that held too. |
| 0.5.0's Java and Python spools write while its two nodes are killed and today's start | 2,400 rows, each once. Its `write`, `scan` and `status` worked. |

## A ticket that collided

In one of 1,000 seeds with producers, a repeat got its first try's answer and was not called a duplicate. The two sendings had drawn tickets whose top 32 bits were equal, and only those are logged. No row was added. I changed nothing, as the chance is one in four billion for each repeat.
