# Two of the clients' requests waited 15 s for a paused node

**Found by** reading every timeout and pause of both clients, after a write had waited 15.2 to 15.6 s in `fleet-kill`.

| Request | Cause | Fix |
|---|---|---|
| Python's comparison of a repeat, behind which all of the writer's answers wait | It waited as long as a handoff for each message | It leaves after 2 s of silence, as a write does |
| Java's write of JSON lines, with which a spool begins each attempt and a repeat is compared | Only imports' calls asked whether a quiet node is alive | These ask too, and leave after 3 s |

**Cost:** one request to `/health` for each second that such a Java request takes.

**Neither explains `fleet-kill`,** which was not run again. A killed node resets its connections, and the Java client then dials another without a pause (`SessionTest.aResetAndThenARefusedDialAreActedOnAtOnce`). Its pauses are at most 1 s after a refusal, and 2 s between dials.

One lead remains, from reading. A dial is given up after 2 s, then 4 s and 8 s. If the other nodes take over 8 s to accept thousands of connections, the dial that succeeds begins only about 7 s after the kill. Keeping the first dial open would spare that, but would leave one dial to search past silent nodes. It was not built.

**Tests:** `test_a_comparison_leaves_a_silent_node_as_soon_as_a_write_does`, which checks the timeouts given, and `SilentNodesTest.aWriteOfLinesAsksWhetherTheFirstIsAliveAndDoesNotWaitItOut`, which counts requests.
