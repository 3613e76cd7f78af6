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

**Still open,** by reading: different hashes that are chosen to fall in one slot pass the check. The limits bound that to nine lists of 1,000, or about 13 s by the table above. Refusing them would take a copy of Kafka's private rule for the tables' sizes.

**Tests:** `ConnectionTest.listsThatWouldFillHashTablesSlowlyAreRefusedBeforeTheyAreParsed`. `keysThatAreChosenToShareASlotAreRefused` is expected to fail.
