# A late request dropped, or wrote to, the next table of its name

**Found by** the test of the clients, on 0.2.0. A client gave up on a paused node, dropped its table through another, and made it anew. The node woke, found the first request in its socket, and purged the new table.
That a late HTTP write lands in the new table was known from the audit.

**Cause:** the request named only the name.

## Fix

- A drop or an HTTP write may name `tableUuid`. Firth's clients and `firth table drop` read the UUID first, from the head alone, so that a damaged table answers too. Such a drop can be repeated, and no longer ends in "not found" when it is.
- Engines and earlier clients name no UUID. The node pins it by its read of the head, which is right if the client is still waiting then. So it refuses with 503 if by then the client has hung up,
  the read took over 2 s, or the node woke from a pause less than 2 s before the request. The last two are for a balancer that keeps its own connection open.
- A write whose client has hung up is not begun.

| Option | Verdict |
|---|---|
| Redirect a drop to its UUID, which only a waiting client follows | Needs no clock, but the Java client of 0.2.0 and plain `curl` follow no redirect |
| Compare the table's age with the request's | Needs two nodes' clocks to agree, and the request's age is what is unknown |
| Remember the old table's write IDs | A new table must be free to use them |

**Cost:** one more round trip for a client's drop. A drop by name fails with 503 while reads of the store take over 2 s.

**Tests:** `LateDropTest`, `LateRequestTest`, `DropStoriesTest.aDropThatHasWaitedInAPausedNodeSparesTheNextTable`.

**Cannot be fixed:** a request without a UUID that the network delays, with its connection open, or that its client sends again, is byte for byte a request for the new table.
