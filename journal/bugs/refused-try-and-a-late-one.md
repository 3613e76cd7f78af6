# A write is refused for good, and an earlier try of it lands

**Found by** reading, before 0.4.0. **It is open, and has no fix** under the other promises.

A try with an unknown column is delayed on its way. Its retry arrives and is refused. The column is added, and the first try then arrives and is stored.

Compare a sender that is refused, adds the column, and sends the write again. The nodes receive the same bytes in the same order. That write must be taken, since a bad write does not use up its ID, and a column can be used as soon as it is added. So no rule on the nodes can refuse one and take the other.

| Option, not built | Why not |
|---|---|
| Record refusals under their IDs | It refuses the mended write too |
| Judge a request by the table as it was at its first byte | It would pass our test, but a try that is delayed whole would still land |
| Have senders number their tries | Stock HTTP and Flight clients send no such number, and every refusal would need a put |

The rows are stored once, and whole. A sender that mends them under the same ID gets `id_reused`, and so learns of it.

**Test:** `OverlappingWritesTest.aWriteThatWasRefusedForGoodIsNotStoredByAnEarlierTry`, expected to fail.
