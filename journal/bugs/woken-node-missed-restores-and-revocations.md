# A woken node missed a restore, and obeyed a revoked token

**Found by** the test of the operator's tools, and by the check of clients' records.

- A node hung through a restore, woke and joined again. It gave out unshifted offsets beside its peers' shifted ones, and a consumer that reached it skipped rows.
- A node woke with requests waiting in its sockets, under an admin's token that had been revoked 12 s before. It gave out the status and the rules, and stored a rate for the whole cluster.

**Cause.** Restores were read only at the start, and tokens were held against rules of any age. Both assumed that a node runs or is dead.

**Fix.** `CatchUp` reads the rules, `restores/` and `starts/`, and stops the process if the store has been restored. It looks at `starts/` because the node may wake before any other has recorded the restore, and its heartbeats would then make the copy pass for a rewrite in place. For the same reason it does not drain, and a starting node listens twice.

| What shows the pause | What waits |
|---|---|
| Either clock has moved 3.5 s without a tick (`WakeCheck`). Each request looks for itself, as it may run before any timer. | Every request, for up to 2 s, and then it is refused. Writes are refused at once, which keeps their order. |
| The node has been fenced | Its rejoining |
| Nothing, as the machine was stopped with its clocks | With tokens, each HTTP call but a write waits for another node's answer, or the store's, to a question put after it came. Calls share that trip. A change of the rules also checks its caller against the rules that it has just read. |

**Not chosen:** refusing whenever the rules are 10 s old. An outage of the store would then close the status, just when it is needed. A node that is cut from the store still learns from its peers, and serves no rows in any case.

**Left open.** With stopped clocks, writes and Kafka's requests are checked against the old rules until the next question to a peer, 250 ms at most after waking. Its own buckets are sealed by then, so that concerns forwarded writes. A trip to a peer before each would be on the hot path. For a restore that window is harmless, as the offsets given out in it are judged as old ones.

Kafka's other requests [now wait too](kafka-requests-after-stopped-clocks.md), and that entry has measurements of the cost.

**Cost.** With tokens, one call to a peer for each batch of HTTP calls, and 100 ms and a read of the store if that peer is silent. Two lists and a read after each pause or fence. If a tool has rewritten the objects in place, a node exits at its next pause.

**Tests:** `WokenNodeTest`, `SharedRulesTest.aConfirmationBringsEveryEarlierRevocation`, `CopyCheckTest`, and `RestoreSeedsTest`.
