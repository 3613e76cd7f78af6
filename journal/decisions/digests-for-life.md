# A digest for every write, for the life of the table

## The problem

A node knew a write's checksum for about a minute. After that, other rows under its ID were answered "duplicate" and dropped, so a robot that reset its counter lost
all that it sent. `firth write --writer nightly` with the next night's file said "Wrote 1 row(s)".

## Options

| Option | Verdict |
|---|---|
| The digest beside the ID, in its runs | A writer's million numbers are one range of a few bytes. Every merge would then carry all of them. |
| Keep each checkpoint's details for ever | 21,600 objects a day for each node, and nothing says which one has an ID |
| Records of a hash and a digest, found by interpolation | No directory, but a replayed sequence would cost reads for every write |
| **Runs of their own, in the order of the IDs** | Chosen |

A digest is stored as a key that holds the ID and the digest, so the encoder, the merge and the collector of IDs serve unchanged. The keys sort as the IDs do, and a checkpoint sorts once.
Only the runs' names are in memory. A lookup reads each run's directory and then a block: in a test, 2,000 old IDs of one writer took under 40 reads. The runs are merged eight to one, not four.

The checksum is the one that the log already has, so a new write does nothing more than before. `IdsBenchmark fleet` went from 891 to 925 ns for `find` and `add`, and from 693 to 1,091 ns
for checkpoints and merges, with the fake store's MD5 (one run each, on a busy machine). That is 1% of the 43 µs that a write of `small-events` costs. A digest takes about seven bytes
once merged, as it also names its schema, and about 22 for a free-form ID.

## More buckets

A digest says nothing of buckets or offsets, so both halves of a bucket can start from its runs, and a write of one key is recognised as it is. Half of a share of several keys is not.
We weighed a digest for each key, which costs a hash for each row and a new log format, and a sum of rows' hashes, which half cannot check either. Neither is needed: the sender has the whole write,
and can split it as it first was. `RepeatsTest` holds both properties. [That is how it is done](parted-repeats.md).

## What went wrong

- The first lookup asked for the ID again after reading its digest. Under a small budget the ID's block had been evicted by then, and the two could have taken turns for ever. The model test found it.
- Small runs of digests first waited for eight, and were merged apart. A quiet node then kept more packs and made more puts. They now go with the smallest runs of IDs, into one pack.
  In the simulation's story of four takeovers, two or three more objects remain than before.
