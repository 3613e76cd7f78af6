# Many tables on full nodes

## The problem

In `store-cut`, 18 nodes of 1.2 cores have 3,000 tables, each loaded by a reader twice a second, and six nodes are cut from the store. Rows took 14 to 17.6 s to be visible.
We guessed that commits filled the nodes. Counting each caller's work showed that readers did: rendering loads was a third of all steps on the pool that commits use. Even before the fault, rows took up to 8 s.

## What was tried

One run each but where several figures are given. Other changes were made between the runs, and seeds differ by as much as the rows do.

| Change | Visible before the fault | After it | Kept |
|---|---|---|---|
| None | 5.5 to 8.1 s | 17.6 s | |
| Loads are rendered on a pool of low priority, and commits have a window | 4.0 s | 14.9 s | Yes |
| In place of the pool, at most 32 tables are looked up at once on a full node | 4.0 s | 16.2 s | No |
| In place of that, lookups wait while many tables are being rescued | Not kept | 12.1, 17.2, 12.9 s | No |
| With that, a node of many tables has up to 16 heirs | 5.7 to 8.0 s | 13.7, 20.9, 18.7 s | No |

## The window of commits

A table's first write in a tick now owes a commit. A node may owe as many as it has lately made, and a burst, and fewer while they queue. Bytes could not stand in for this: a small table never waits for room, and a node that is short of it flushes sooner, which makes more commits.
Longer ticks were not built, as two ticks and a takeover already use most of the 10 s.

With 700 tables on each of two such nodes, which is about twice what they can commit, the cluster took about 7 MB/s where it had taken 2 to 3, with this and the pool. Rows took at most 6.9 s in the first two minutes, against 8.1 s.
Both runs ended badly: after three minutes, with writes 90 s old being given up, one node gave way and the other could not rescue its tables in time.

## What is left

`store-cut` still breaks both limits. A quiet table's rows are 3.6 s old when their node fails and it takes 2 s to notice, which leaves 4.4 s. A rescue costs about 20 ms of CPU in some ten steps, each of which queues on the protocol loop and the store's thread behind own commits, polls and forwarding.
Five of the twelve nodes got four fifths of the tables, since heirs are neighbours on the ring. Spreading them did not help, as every heir then read every log. The same third of 6 or 9 nodes, with as many tables each, kept both limits in three runs of three.

In the runs above the store's process also ran out of files, by the failed connections of the nodes that were cut. A last run, with the model's connections bounded like the real ones, was the worst of all: 23.4 s. So that was not the cause, and none of this has been shown to help after the fault.
Without the rule that flushes leave their own node when its swap stalls, the same run took 24.1 s and lost half as many swaps.
