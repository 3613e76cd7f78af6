# A stuck table pinned the log, and every heir then ran out of memory

**Found by** the test of the guards, on 0.2.0. One table's head was corrupt while another took a load for 75 s. When a node was killed, the survivors exited with `OutOfMemoryError`. So did all nodes at each restart, also with the head restored.

## Cause

The replay start was the first segment with any uncommitted row, and the limit on replay left late tables out. An heir read all slots at once, and kept 192 kB and every entry of each.

## Fix

Bounding the heir alone would leave a log that grows by all tables' bytes for hours, and a takeover of minutes. So there are two parts.

**The log stays short.** A checkpoint names a late table's segments in the holdings (`kept_slots`), and the replay start passes them. The table takes no writes after 6.5 s, so they are at most about a hundred.
A table goes on keeping slots until it needs none below the last checkpoint, or the replay start would have to go back.

**Any log is read in bounded memory.** Reads and cached bytes have one budget for the node (`ReplayMemory`). A log of over 256 slots is read in waves, and after each the heir forgets the parts that are committed and whose IDs are stored (`SpentParts`).
That cannot lose a row: no bucket is handed on until the head covers all its stored IDs. A table whose head cannot be read is forgotten too, and the log is read again when the head is back.

| Option | Verdict |
|---|---|
| Copy the stuck rows to an object of their own | A second format and a second way to rescue, and its put may be what fails |
| Name the slots in the node's record | Every heartbeat and probe would carry them |
| Count late tables in the limit on replay | One stuck table would stop all |
| Always forget what is spent | Every takeover would wait for a read of each table's head |
| Soft references for the cache | Full collections, and a simulation that does not repeat |

At first a lost kept segment only left a gap, which the check before the handoff caught as an illegal state. The simulation rightly calls that a bug, so a reading now knows which tables it lacks rows of.
The first story also showed that an owner gave way just after the repair, as its rows were old and it had committed nothing. The time for which a table was stuck no longer counts.

**Cost:** a new field in the holdings. A node of 1g has about 230 first reads under way at once, so the takeover of several nodes together may take a trip or two more. A log that 0.2.0 pinned takes about a trip for each 15 s of it, and its healthy tables wait for that.

**Tests:** `StuckTableStoriesTest` and `LongLogTest`.
