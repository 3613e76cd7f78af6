# A request that repeated one topic's name hung an I/O thread

**Found by** the test of floods. 0.4.0 has it too. Two clients sent a CreateTopics of 1 MB with one name 60,000 times. In three runs of three, no write was acknowledged until the test gave up, 35 s after they had left.

**Cause:** Kafka's classes read some lists into hash tables, which take cubic time to grow if their keys collide. That is before any handler can count the topics. Produce, JoinGroup, OffsetDelete and OffsetForLeaderEpoch have such lists too.

| Topics | Parsing, with different names | With one name |
|---|---|---|
| 1,000 to 2,000 | 13 ms | 1.4 s |
| 4,000 | 18 ms | 12.9 s |

**Fix:** `KeyedLists` walks these five requests by Kafka's own schemas before they are parsed. It refuses over 2,000 topics, over 8,192 entries within them, and a list in which over 100 keys repeat an earlier one's hash. CreateTopics had no limit at all.

| Option, not built | Why not |
|---|---|
| Refuse repeated names in the handler | It comes after the parsing |
| Count strings in `ChargedReader` | It cannot tell a topic from a setting, which every topic may repeat |
| Limit the parser's CPU time | The slow step is one call, and a cold node takes 39 ms for a good request |

**Cost:** a Produce's topic names are decoded twice. Its records are skipped.

**A second fault,** found by reading: different hashes that were chosen to fall in one slot passed the check. `KeyedLists` now also bounds the probes that a request's tables take to grow, at 100 million. In a model of that count, six families of numbered names, such as `fleet.robot_0001`, took at most 25 million.
It rests on Kafka's private rule for the tables' sizes, as of 4.4.0. No test would notice if an upgrade changed that rule.

**Tests:** `ConnectionTest.listsThatWouldFillHashTablesSlowlyAreRefusedBeforeTheyAreParsed` and `keysThatAreChosenToShareASlotAreRefused`. As an expected failure the latter had 200 keys, which take about a million probes and are still let in. It now has 1,000 and 2,001.
