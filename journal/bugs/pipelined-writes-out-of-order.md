# Writes on one HTTP connection were acknowledged against their offsets

**Found by** the check of clients' records against the promises, on 0.4.0. A write of 12 keys was followed by one of a single key on the same connection. In 24 of 50 pairs, the one that was answered first had the higher offset.

**Cause:** answers left in the order of the requests, but each write went to its owners as soon as it was converted.

| Option | Verdict |
|---|---|
| Take one write at a time | Not built. The last of 64 pipelined writes would wait for 64 puts, and could miss the 15 s. |
| Flight's `StreamOrder` | Not built. It holds later writes back until the sender repeats a refused one. An HTTP retry comes on any connection, and a pool or proxy gives one connection to many writers. |
| [Tickets](../decisions/order-by-tickets.md) among a connection's unanswered writes | Chosen |

**Fix:** `WritePipeline` sends a connection's writes to a table in turn, and each names the one before it. A write that may share keys with one on another route waits for that one's answer.

Our first version kept each write's rows, and sent it again whenever the one before it was turned back. Reading it showed that under an overload each would then wait for all earlier refusals in turn. Now a write is sent again only if its table has changed, and otherwise gets `out_of_order`, a 503.

**Cost:** every HTTP write takes a ticket, as Flight's do. A pipelined write waits while an earlier one is converted or adds columns, and may be told to retry with it.

**Tests:** two in `OverlappingWritesTest`, whose five cases fail without the fix.

## Across connections there is no fix within the 15 s

An owner already gives its answers in the order of the offsets. Let write A come through node X and get offset 1, and let B come through node Y and get 2. X may be paused between deciding to send A's answer and sending it, for any time, and no other node can tell whether it has sent it, or stop it.
If B is answered meanwhile, A's answer can follow it. If B is not, it waits as long as the pause. So the order and the 15 s exclude each other. A network that delays one packet does the same with no fault in Firth.

In a cut, A's answer goes through the store, and came up to 4.4 s late. Holding direct answers back for that would narrow the gap and not close it, and would make every writer wait for the node that is cut off. It was not built.
What holds is that a write which was acknowledged before another was sent has the lower offset. `OrderStoriesTest` shows the rest, and stays expected to fail.
