# Doubling a table's buckets

## The problem

A bucket has one owner, and a two-core machine cannot carry every bucket. Shared flushes take the encoding off the owner, but it still receives and logs each byte.
The number of buckets was fixed for life, so the only way out was a new table.

## What it gains

`bin/simulate --scenario hot-bucket` offers one bucket of 32 about 117 MB/s for 30 s, beside 80 MB/s of other writes, on six small machines. For "doubled" we changed the scenario by hand:
its table has 64 buckets, each with half the rate of its parent. So these are figures of the state after a doubling, with the keys falling evenly. Seeds 0 and 1:

| | Goodput, MB/s | Ack p99, s | Backlog gone after, s | Other buckets' ack p99, s |
|---|---|---|---|---|
| Neither | 145, 145 | 23.7, 24.9 | 35, 43 | 0.29, 0.54 |
| Shared flushes | 151, 151 | 18.8, 19.7 | 27, 30 | 0.30, 0.29 |
| Doubled | 196, 196 | 1.0, 1.7 | 0, 0 | 1.29, 2.12 |
| Both | 197, 197 | 0.8, 1.5 | 0, 0 | 1.17, 1.97 |

Doubled, the cluster takes all that is offered. The other buckets then miss the scenario's limit of 1 s, and in one run goodput varied by just over its 10%. We did not look into why; two nodes are then nearly full, where one was.
The owner's check of each row's key is not charged in the simulation, and we have not measured it. Doubling does nothing for a bucket that one key makes hot.

## Options

Only the chosen ones were built.

| Question | Option | Verdict |
|---|---|---|
| When do writers learn the new N? | At once, and each bucket splits when it is ready | Loses rows. An old owner takes the lower half of a write and notes its ID, and the upper bucket inherits that ID and calls the rest a duplicate. Only a label on each share could prevent it, and released clients send none. |
| | After every bucket is closed | Chosen. A share can then only be too coarse, which its keys show. The price is that the whole table waits for its slowest owner. |
| Who finishes? | The committer | It would need a successor's protocol of its own |
| | Whoever meets it | Chosen. Each step is a conditional put. Every owner reads every bucket's record, which we have not tried with hundreds of either. |
| Who splits a stale share again? | The node | One acknowledgement names one bucket and offset, and a ticket cannot follow two chains |
| | Its sender | Chosen. The Java client walks its encoded rows. HTTP and Flight convert the write again. |
| How is half of a retry compared with the whole share's digest? | Ask the sender for the share as it first was, as [planned](digests-for-life.md) | The Java client has lost the order of rows between halves once it has encoded them, and a released one cannot answer. Their true retries would get `id_reused`, and a program that then took a new ID would add its rows twice. |
| | Leave the digests behind | Built first. A retry was never refused, but all other rows under an ID from before the doubling passed for a duplicate, so a robot that reset its counter lost rows. |
| | Keep them, and have the sender flag a share that has no sibling | A pair of keys that were always in different buckets would go uncompared, and one bit is no simpler than a number |
| | Keep them with their N, and have the sender say down to which N its share is whole | Chosen. A share that is whole under the digest's N is byte for byte what a true first try was, so it is compared. |

That left uncompared a write whose rows a doubling had since parted, and any share of a released Java client. [Both were closed later](parted-repeats.md).
A digest's key has no bit to spare, so the N is in its run's name, and inherited runs are never merged: each doubling leaves a bucket the runs that it had, for good.
A share's frame grows by a byte or two, and its sender walks the write's parts once for each share. We have not measured that.

## Two traps that we found by reading

- A closed bucket has no owner to say where it ends, so the cut that holds its neighbour's last rows would have waited 5 s for it. The committer now counts it as complete for as long as the head has the old N.
- The collector of write IDs could list the records before an upper half had one, and read the lower half after it had moved on. A pass that meets a record ahead of the head that it read deletes nothing. No test forces that order.

## What the simulation showed

Its writes now have several keys, and the checkers split each write when its bucket is split. Of the first 1,200 seeds with doublings, one failed: in another table, after a clock was set back, which has since been mended. The next 900 passed.
With faults, the longest wait for an acknowledgement in them was 12.3 s. A story that paused the node behind the request failed at first because its client went back to that node, and no doubling had begun.

One seed in about 28,000 (14714 at 720272e) breaks the 15 s. An owner's log puts hang or fail for 10 s just as its table is doubled, and the owner does not give way. Its handover takes 9.2 s, and writes that were already waiting are then routed anew. [An owner now gives way for that](../bugs/seeds-that-broke-the-15-s.md).
