# On a full disk, one refused write held up a whole spool

**Found by** the test of clients under faults, on 0.4.0. None of over 10,000 good writes behind a misspelt column arrived, in either language.

**Cause:** a refused write left the queue only after it had been copied to `refused/`.

## Fix

If the copy fails, the write's segment is *held*. The queue goes on, and the cursor stays behind. Once the segment has been sent, it is cut after its last such write, which frees the room behind that, and it stays on the disk.
The next run, or `resend_refused`, reads it again. `flush` fails and names the file.

| Option | Verdict |
|---|---|
| Keep a reserve file, and delete it in need | A refusal takes two blocks, so a segment of small refused writes can need over 300 MB |
| Move the refused writes to the front of their file | Frees more, but a power cut amid it looks like damage |
| Remember each refusal, and copy it later | Memory without bound, when all of a large spool is refused |

**Cost:** `refused()` lists a held write only once it has been copied. This fix also caused two bugs, since fixed: a held segment's [earlier writes were sent again](spool-held-file-resent.md), and [their room was not freed](spool-held-file-keeps-room.md).

**Tests:** `SpoolRecoveryTest.aRefusedWriteThatCannotBeSetAsideIsKeptAndBlocksNothing`, which failed before, and `test_a_record_that_cannot_be_set_aside_stays_and_frees_the_room_behind_it`, which calls methods that are new.
