# The trips in a handoff

## The problem

A pause refused writes for up to 5.3 s and a planned move for up to 3.4 s, against aims of 5 and 3. Noticing a death takes about 2.2 s, and we would not shorten
that, since starved nodes already come near it. So we logged every store request with its start and length, and counted the trips that follow one another. Each is 50 to 200 ms, and nearer 200 when it is the slowest of many.

| Step | Trips before | After | How |
|---|---|---|---|
| Freeze | 1, or 2 for an heir that loses the race | 1 | The winner tells the other heirs |
| Seal | 1 or 2 | 1 | The same |
| Read the head and the rows, upload Parquet | 2 or 3 | 0 or 1 | Done during the freeze and the seal |
| Commit | 2 to 4 | 2 to 4 | |
| Swap the buckets' records | 1 | 1 | |
| The new owner reads the record | 1 | 0 | It is sent the record |
| It opens the write IDs | 1 or 2 | 1 or 2 | |
| It logs the write | 1 | 1 | |

Nodes that hold writes for the bucket used to poll its record, which would have become the longest path. They are now told too, and so are routes that are idle and would have tried the dead owner first.

**Why the early Parquet is safe.** An unbroken run of slots is the start of the sealed log, wherever the seal falls. Parts that the seal finds later become further flushes of the same commit. Nothing is committed before the seal.

## Not built

| Option | Why not |
|---|---|
| Write the Parquet from the first missed heartbeat | A node that is only slow would set its heirs to encode its whole backlog, just when the cluster is short of CPU or bandwidth |
| Read the bucket records before the seal | The owner may adopt a bucket and write to it after that read, and the heir would skip it |
| Freeze without the last read | It is a shorter limit of silence by another name |
| Have the next owner fetch the write IDs during the swap | One more message for one trip. The aim was met without it. |
| News to every node of a large cluster | It would make work grow with the cluster. Past 32 nodes only the new owners are told. |

## Planned moves

The moves themselves took about 1 s. After the changes above, the one wait over 3 s came when the balancer had handed buckets to a node that began to drain meanwhile. That node never adopted them, so they
waited until it had retired. It now passes them on. A story written to show that a move needs no read of a bucket's record failed, and showed another trip: an owner that had stopped accepting
no longer knew that it was the table's committer, and looked that up.

## Results

Longest refusals, on a 32-vCPU VM that had other work, with the run held to four vCPUs unless it says otherwise.

| Workload | Before | After |
|---|---|---|
| `one-node`, its first 12 faults | 4.8 s | 4.3 s, before the last changes |
| `one-node`, all 30 | | 3.8 s |
| `second-failure`: the longest, and the median of each pair's slowest write | 8.5 s, 5.6 s | 7.4 s, 5.2 s |
| `rolling-restart`, one round | 3.1 s | 3.0 s with the news alone, 2.0 s with the passing on |
| `rolling-restart`, whole | | 3.3 s, starved by a build on the same cores; 2.6 s on eight |
| The first of 2.5 to 4 million numbered IDs: killed at once, paused at once, killed at rest, paused at rest | 4.2, 4.0, 2.1, 3.7 s | 3.2, 3.9, 1.9, 3.1 s |
| The same with 1.5 to 3 million UUIDs | | 3.7, 3.7, 2.1, 3.5 s |

For those long logs of tiny writes, the indexes are now decoded once, off the protocol thread, and while the heir still waits to be sure. They had been decoded on it at every use.

`second-failure` still misses 5 s. Its worst cases fit a bucket's new owner failing before its first acknowledgement, so that two deaths are noticed one after the other.

## A starved commit that this uncovered

The changes shifted a story's timing, and it broke the 10 s with no takeover in it. Three owners that had no committer raced for one head, and a sweep with no grace period deleted one's letter from the mailbox.
It never posted another, and lost ten swaps in a row. A batch that finds its letter gone now posts it again.
