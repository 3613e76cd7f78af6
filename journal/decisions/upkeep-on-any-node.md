# Merging on any node

## The problem

One node compacted each table, on half a core that all its tables shared. A node that took 103 MB/s of events merged 12.6 of the 22.3 files that it flushed each second, while two cores idled.
A table that fell more than 64 manifests behind never saw its older files again, and nothing showed a backlog. Tenders were `hash % members`, so any change of the roster moved nearly every table.

## Who commits

| Option | Verdict |
|---|---|
| Workers return their files, and the planner commits them together | Fewer versions, and no races between commits. But a file's name says whose retirement makes it an orphan, and now two nodes could lose it: a lost answer leaks it, and a worker that discards it races a paused planner. Each repair that we sketched needed a lease or a second protocol. Not built. |
| **The worker names, commits and discards its own files, as a tender did** | Chosen. No guard of deletion changes, and a batch that runs twice only wastes work. |

The price is that batches race for manifests. Each loss means that another won, so a rewrite now gets 32 attempts in place of 8, and a table runs at most 16 batches of 256 MiB.
By estimate a table commits about one batch a second, which would be a ceiling of 250 to 380 MB/s of stored bytes. That ceiling was not reached or measured.

Small batches stay with their tender and are waited for, as before, so a quiet table costs no calls. So are batches of over 2,048 files, which rewrite most of the manifests that a second one would need.

## Other changes

- **Threads.** Upkeep has half the cores, at the lowest priority, and rests only when the node needs more than the other half.
- **Settled entries leave the manifest that compaction rewrites.** We saw from the code that each commit's manifest kept the leftover small files with all earlier outputs, and so was copied again by the next, up to 32,768 entries. From 256 settled entries on, they get a manifest of their own.
- **The view slides.** Manifests without a small file take no place among the newest 64, and older ones pass through 16 at a time.
- **Rendezvous hashing** by the node's name. Unlike by incarnation, a restart moves nothing.

## Runs

One run each, on three cores of a machine with a load of about 40 on 32 cores, with the generator and the store on the same three.

| Load | Result |
|---|---|
| 103 MB/s into 40 tables on one node, `firth.compaction.files` 12, 45 s | 21.4 files a second flushed and 24.2 merged. Upkeep took 0.4 to 0.55 cores. |
| The same on the code before, and before files were sorted | Nothing was merged in the 45 s. We did not find out why, so this is no fair baseline; the 12.6 above is from a run of 90 s on six cores. |
| 72 MB/s into one table on four owners, merging to 128 MiB, 60 s | 69 to 119 live files, with no trend. The planner handed out 10 batches, and the four nodes committed 4, 2, 4 and 1. |

The gains of the threads and of the other nodes were not measured apart. 300 MB/s into one table, and a run of an hour, were not tried.

## What went wrong

- The first run on the new files merged nothing either. Merges now waited for 128 MiB, which takes these tables 100 s, whatever `firth.compaction.files` said. A table that sets it now merges so many at once, provided that the result is not small and is eight times its largest input. Without that last condition a test found bytes that were rewritten twice.
- Old manifests that passed through the view before their files had settled were never looked at again: 13 of 20 pairs stayed unmerged in the test. They now pass once more.
- We first planned again after every batch. A batch that merges nothing, such as files that are alone in their schemas, would then have been read every second. We found that by reading, before it ran.
- The new hash changed which node does the cluster's chores, and two stories failed that had passed by their timing. Write IDs were collected only once in the life of a short-lived incarnation, so the first passes now come at doubling intervals.
  And a bucket that was sought about 0.1 s before its silent owner became a suspect was not handed on at the seal, so the seeker now looks at that owner's health again a second later. Neither test was changed.

## Merges that filled a simulated link

Costed seed 16, a flood on links of 50 MB/s, took 10.8 s to make rows visible once merges began. A simulated byte stands for many, and the limit on a merge's reads did not count that, so it let far more onto the link than a real node does.

| Change | Longest until visible, s | Bystanders' ack p99, s |
|---|---|---|
| None | 10.8 | 13.1 |
| Each read waits while the node has no room | 7.8 | 11.5 |
| Reads count at the size that they stand for (chosen) | 6.8 | 2.6 |
| Both | 7.8 | 2.4 |

## A calm second is not room

On 70 machines, merges took 0.15 to 0.19 cores on the fullest nodes of the busiest cell, and about twice that in the network. Room was judged by the last second alone. Those nodes held senders back on and off, mostly under 15 s apart, and took a batch in between.
A node now has no room for 15 s after it has held senders back. The average of its load would not have shown it, as that stayed at 0.6 to 0.7. The gain has not been measured. The test is in `AdmissionTest`.
