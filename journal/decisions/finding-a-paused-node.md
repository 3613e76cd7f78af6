# Finding a paused node

**Problem.** A paused node is frozen after 1.5 s of silence, but that took 1.5 to 2.3 s in 16 phases of its heartbeat. Two waits were hidden in it. A heartbeat that was on its way landed after the pause, and the silence began anew when a read found it. And the silence was counted only up to the sending of the last read that had been answered.

**Choice.** For an owner that has stopped answering, the silence runs from its last answer, as long as its record has moved on by one heartbeat at most. A read of the last 0.4 s is enough, since the freeze is a swap, and fails by itself if a heartbeat has landed.

| | Frozen after, in 16 phases | A stall of 1.2 s |
|---|---|---|
| Before | 1.50 to 2.30 s, median 1.89 | Fenced nobody |
| After | 1.36 to 1.65 s, median 1.50 | Fenced nobody |

In `one-pause` the longest wait of seed 0 fell from 6.1 to 5.8 s, and two more seeds gave 5.4 and 5.3 s. With later changes, six seeds gave 6.8, 7.0, 5.4, 4.5, 5.8 and 5.7 s. **The goal of 5 s is missed.** In the worst, the freeze came after 1.6 s, and an heir with a full CPU then took 2.9 s. A shorter silence would help, but the machines of the large runs stall for up to a second, so we did not try that.

## Rules that went

- **Paced reads of a silent owner's record.** Their pause grew with the cluster. A node now reads no record of an owner that answers it. The storm that they were made for came from live nodes that [counted as silent beside a slow store](slow-parts-of-the-store.md). This was not measured on many nodes.
- **Following every wait before a doubling.** Owners and coordinators reported handoffs, aborts and waits, so that a further doubling could wait for calm. It now waits until every bucket takes writes, and then for a fixed pause, [as it first did](../bugs/doublings-in-a-row.md). Ten doublings in a row on real processes keep their limit of 8 s.

## Rules that stay

- A hindered node gives way only while no more than an eighth of the cluster has been lost. A fixed two would narrow the promise for large clusters, and no limit would let many stuttering nodes leave at once.
- Reads of the roster, and of a far node that is doubted, are still paced by the cluster's size.
