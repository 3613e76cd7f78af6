# Slow uploads locked each other out of a node

**Found by** the test of the clients. With no fault, 250 robots each sent one frame of 2 MB at 100 kB/s to a node of 2g. None was acknowledged, with either client, though they uploaded 3,000 MB. Spools were still unsent after 7,587 MB.

**Cause.** `BodyBudget` charged bytes as they came, and nothing limited how many uploads began. A larger claim has a lower ceiling, so when memory was full the upload nearest its end was refused, and began again. Besides, a sender counted as behind unless it moved what it held in 30 s, so any longer upload was evicted once memory was short.

**Options,** judged by reading, as only the last was built:

- *Evict the youngest.* It needs no announced length, but closes connections that carry other writes.
- *Leave the surplus unread.* It wastes no uplink. But waiting uses up the sender's timeout (30 s in Kafka), so a long queue admits only those that are about to give up. One gRPC call cannot be paused amid a message. And a stream's small writes would wait behind its large one.
- *Admit by the announced length, and refuse at the start.* Chosen.

**Fix.**

- An upload of over 32 kB is promised the room for all of it, or refused before its bytes are kept. Streams, HTTP, Flight, Python's streams and Kafka all do so. Smaller ones take no new step.
- A promise holds back other large uploads, and counts in the heap's budget. Small writes ignore it, so announcing takes nothing from them.
- A chunked body has no length. When memory is short, the chunked bodies that have sent less make way for it.
- An upload keeps up if all of it would arrive in four minutes. Silent and dribbling senders are still evicted.
- Followers and waiting senders may have half of what uploads leave. They had got 429.
- A peer's share needs no promise, as it has crossed the slow link already. Flight's message gets one only when its turn comes, or a sender at its rate limit would hold it for minutes.
- Kafka closed a connection at a refusal, which lost the answers before it. A producer that pipelines would have sent its first request for ever. Those answers now go first.

| The same 250 uploads, one run each | Before | After |
|---|---|---|
| Python's writers | None acknowledged, 3,000 MB sent | All in 100 s, 806 MB |
| Java's writers | None acknowledged | All in 102 s, 1,150 MB |
| Python's spools | None sent after 304 s and 7,587 MB | All in 96 s, 949 MB |

The other ways in were run only after the fix, with 2 MB at 200 kB/s to a node of 1200m. All 200 senders got through in 60 s over HTTP, with a length or chunked, and in 80 s over Flight. All 150 Kafka producers did in 60 s. The cost to small writes was not timed.

**Cost.** Room is promised before it is used, so a node holds about half as many staggered slow uploads as would fit in theory. A refused sender tries again within seconds, and Java's client and plain HTTP send a refused body to its end, so links carry bytes in vain. Uploads that take over four minutes are still evicted when memory is short.

This fix [shut out quick uploads](slow-uploads-shut-out-quick-ones.md), so promises now have less of the budget.

**Tests:** `BodyBudgetTest.uploadsKeepEndingHoweverManyArriveAtOnce` and `aPromiseHoldsBackOnlyLargeUploadsAndOnlyWhileItsSenderKeepsUp`, and one for each way in, in `StreamServerTest`, `HttpTest`, `InboxTest` and Kafka's `ConnectionTest`. That class's test of announced bytes now announces a size that can fit, since one that cannot is refused at once.
