# A head that had lost only streamed rows was served

**Found by** reading, in the work on [marks](../decisions/marks.md), and shown by a story: the nodes are drained, the head goes back by one version, and a new process serves it.

**Cause.** Streamed rows raised no mark, to save a put for each version. Their bucket's record is evidence only after a handoff, and a load does not read it.

**Fix.** The committer raises the mark after each swap that has streamed rows. Nothing waits for that, and one raise serves all the swaps that came during the last.

| Option | Verdict |
|---|---|
| A process compares a head with its bucket records at its first load | Up to 1,024 reads, and blind while the owners are the same |
| Raise the mark before the flush is answered | Closes no more than the case of a committer that dies within that trip, and adds two trips to every handoff |

**Test.** `MarkStoriesTest.aHeadThatLostOnlyStreamedRowsIsNotServed`. It holds for 300 seeds.

**Cost.** One read and one small put for each version: about 170 of each a second for 300 busy tables. This was not measured on real processes.

**Left.** A version whose committer dies before the raise has no mark until the next one.

**Tests that the new requests upset.** They shift every random draw.

- `CommitTest` counts a rescue's reads, which now include the mark's. Its limit on time is the same.
- `SuccessionTest.aSlowStoreDeposesNobody` needs owners to complain, which they now do in seven seeds of eight, but not in its own. It runs three, and holds each to its limits.
- `nothingIsAcknowledgedOnADiskThatWasSwappedWithoutAPause` failed in 73 of 300 seeds before this change, though never by an acknowledgement: the checkers judged the emptied store by what it had held. They and the readers now stop there.
  In 3 of 300 seeds it still fails, as a node says that the table does not exist before its next heartbeat shows it the empty disk.

## An attempt at what is left

Loads now wait for the mark, so only a version that nobody has loaded is exposed. We made each owner raise the mark before it counts its flush as committed, so that its log keeps the rows until then.

Two of `CommitTest`'s limits broke. A rescue waited for 5 trips in place of 3, and with many owners a commit took 1,048 ms against a limit of 1,000. The 10 s and the 15 s rest on those limits, so the change was taken out.

The [fix](unmarked-version-left-the-log.md) was to answer the flush at once, and let only the log wait for the mark.
