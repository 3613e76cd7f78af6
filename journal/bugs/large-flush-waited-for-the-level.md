# Before an upgrade was finished, one very large offer stopped its table

**Found by** the check of [the fix for large flushes](large-flushes-never-met.md), on seven new nodes that were still at level 7. One owner took eight writes of 15 MB in three seconds, each with 500 partitions of 30 long values. They were in no version after 172 s, and nodes kept dropping out, as they encoded the offer afresh for each try.

**Cause.** Parts waited for level 8, and a call carries at most 64 MiB. So a larger offer reached no committer, and the other owners' flushes never came to a node that was none. 0.6.0 would have let that node claim the head. The manual invites operators to stay at the old level for as long as they like. With four nodes the same load recovered, because the heir of the owner was a committer.

| Option | Verdict |
|---|---|
| Bring back the claim below level 8 | Two such owners stop their table again |
| Try parts, and fall back on one call if they fail | A lost part looks the same as an old node |
| **Send parts to any node whose release knows them** | Chosen. The roster has each member's highest level, and parts leave nothing on the store. |

It also spares a new committer an offer of up to 64 MiB that was sent whole with every question, each 0.7 s.

**Afterwards** the same load was all visible 5 s after its last acknowledgement, though some rows were late, on full cores.

**Left:** while all three of a table's committers run 0.6.0, such an offer waits until one of them is upgraded.

**Test:** `OneCommitterTest.twoOwnersLargeFlushesMakeAVersion` at level 7 with 50 MB failed before. `andAlsoOneThatNoCallCanCarry` is expected to fail.
