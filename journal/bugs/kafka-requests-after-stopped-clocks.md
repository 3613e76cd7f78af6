# Kafka's requests were held against old revocations after a stop of the clocks

**Known from** [the fix for woken nodes](woken-node-missed-restores-and-revocations.md), which left it open. A machine that is stopped with its clocks shows no pause, so for up to 250 ms its node admitted requests under a token that had been revoked long before.

**How it showed.** We could not stop a real node's clocks: it calls the C library's `clock_gettime` directly, past a preloaded library. So we revoked a token through one node while another was paused for an instant, which to that node is the same. In both runs it admitted Kafka's `CreateTopics`, which only a later check refused, and acknowledged an HTTP write.

**Fix.** With tokens, each of Kafka's requests but `Produce` now waits for the same confirmation as an HTTP call, and is then checked again. Its connection takes no other request meanwhile, which keeps their order. That covers fetches, commits, and the deletion of groups and offsets.

**Left open: writes,** by any protocol. Neither way was built:

| Option, by reasoning | Verdict |
|---|---|
| Let each write wait for the confirmation | When peers are silent, that takes as long as the table shows. Every connection's writes would pass in lots at that pace, just when a takeover needs its 15 s. |
| Send the rules' counter with a forwarded write, and let the owner refuse an old one | No wait, and the right fix. It changes the stream protocol, and so needs a level. |

**What a confirmation costs.** The median time of `GET /api/status` on two or three nodes with tokens, a store of 50 to 200 ms and a busy machine, in one run each:

| State | 0.6.0 | Now |
|---|---|---|
| Calm | 10 ms or less | The same |
| All nodes cut from each other | 10 ms or less | 0.37 s |
| The only peer paused | 10 ms or less | The same, and at most 0.28 s until it is taken over |
| That peer and the store paused | 10 ms or less | 1.9 s |
| The node has woken from a pause, and the store is paused | 10 ms or less | 503 until the store answers, also for `/metrics` |

No node exited in any of these, nor a lone one that woke to a store of 1.2 to 1.5 s.

**Tests:** `ConnectionTest.aRequestWaitsForTheLatestRevocationsAndKeepsItsPlace`. `WokenNodeTest.itTakesNoWriteUnderARevokedTokenThoughItsClocksShowNoPause` is expected to fail.
