# Requests' headers ran a node out of memory

**Found by** the test of the guards, on 0.4.0. With no token, about 2,400 connections each sent an unfinished request with 8,000 empty headers, and a node of 2g exited.

**Cause:** the headers were charged by their 32,000 bytes, but each became several objects.

**Fix:** a request may have 256 headers or trailers, and each counts as 200 bytes besides its text.

## The same mistake elsewhere

Every HTTP route, and Flight's port, was then read for memory that nothing counts. The first three were also run, with up to 15,000 connections to a node of 1g.

| What was not counted | On 0.4.0 | Now |
|---|---|---|
| Netty keeps a buffer as long as a connection's longest line, also while it is idle. It takes no token. | Out of heap at 12,766 connections | It counts toward the connections' memory or, if that is full, the requests' |
| A finished request's URL and headers. A path of 4,000 segments takes about 200 kB. | Out of heap by 6,152 | They count until the answer. One head of up to 2,500 bytes without a body is free, so that a full node still answers probes. |
| Unfinished HTTP/2 frames and blocks of headers, on Flight's port. It takes no token. | Out of direct memory with about 4,100 open; `/ready` gave 503 | `UnfinishedFrames` counts them |
| Requests that wait for the check of their cluster's tag, and all those that were read behind them | Read | The first counts, and the others are not decoded yet |
| Up to 63 answers that wait behind a slow write, each of which may list 10,000 bad rows | Read | They count from when they are made |
| A parsed question of `written`, and a follower's parsed position, while the store stalls | Read | They count |
| The results of `/api/status`, `/metrics`, lists and offsets, while they wait to be printed | Read | They are built only in their turn |
| A table's earlier schemas, printed for each caller; lists of erasures; reads of the access rules | Read | Callers that ask together share the first, and the others take turns |

The node now lives, and is ready, after all three runs. The bodies of the catalog's and imports' calls, and a table's map of buckets, were found to be bounded already. What those calls read from the store was not reviewed.

**Cost:** an HTTP write holds about 3 kB more of the budget. A client with over 1 KiB of headers takes up to 32 KiB more of the connections' memory. A Flight connection is closed if it is in the middle of a frame while the budget is spent. No speed was measured.

**Tests:** the eleven cases of `RequestMemoryTest`, and `HttpTest.countsParsedQuestionsAndPositionsWhileTheyWaitForTheStore`. All fail on 0.4.0. The last two rows have no test of their own.
The second test at first passed or hung by the order of a map, since one call cached the table for the other. It now asks about a table that does not exist.
