# A stuck table's commits held up every call with a body

Found by the test of the fixes for stuck tables. The bound on parsed JSON had caused it. With 200 commits of 4 kB waiting for a table whose puts failed, a commit to another table waited 56 s.

**Cause.** A call keeps its room until it ends, and a small body was charged the worst case of 75 times its size.

**Fix.** Calls about one table or import first pass a gate of their own, of 1/32 of the limit. A larger body runs alone there. Small bodies are measured too. The other commit now takes 0.3 s.
Giving the room back after the parse was rejected: the parsed request lives as long as the call, so memory would have no bound.

**Test.** `JsonRoomTest.anotherTablesCallDoesNotWait`, which fails without the table's gate.

**Cost.** Large calls about one table or import run one at a time. A body of up to 4 kB is read twice, on the loop.

**Open.** A stuck call still holds its own room, so one of nearly the limit holds up other very large ones: `JsonRoomTest.aVeryLargeCallDoesNotWaitForAStuckOneOfNearlyTheLimit`.
By the same cause, about eight stuck tables or imports, each with a full share, can fill the room for small calls.

We looked at it again for 0.5.0, and built nothing. The memory is really in use, so admitting the second call would trade a wait for a crash. Refusing it would not let it through either, and an engine takes a refused commit for one whose outcome is unknown.
A fix must let a commit drop its parsed form while it waits for the store, and parse it again for each try.
