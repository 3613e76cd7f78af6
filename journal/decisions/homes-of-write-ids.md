# One home for each write ID

## The problem

IDs were remembered by the buckets that got rows. Other rows under a used ID were therefore taken if their keys fell in other buckets, and two such writes could race with both winning.
The promise is that an ID adds rows once, whatever the keys.

## Options

| Option | Verdict |
|---|---|
| Ask every bucket of the table | Up to 1,024 lookups for each write of one robot. Not built. |
| One index of IDs for the table | One node on the path of every write. Not built. |
| A home bucket by the ID's hash | Right, but nearly every write of one key would then involve two owners. |
| **A home that the ID can name** | Chosen. `KEY:N` is at home with that key, and `NAME@B:N` in bucket B. Only other IDs go by their hash. |

The clients' own IDs name their bucket, so a robot's write stays one lookup and one entry on one node. A write whose home is elsewhere becomes part of a [bundle](bundles.md), with an entry of no rows in the home.
B is taken modulo N, and both halves of a split bucket inherit its IDs, so a home survives a doubling.

## What the other buckets keep

The plan was that only the home stores the ID. But a repeat is answered with its offsets, and a sender whose answer was lost must get the first answer and not "duplicate".
So each bucket with rows stores the ID too, with the digest of the whole write.

At first they were all asked, too. In simulated runs with little memory for IDs, a repeat then read digests from the store in every bucket, and missed the 15 s.
Now only the home is asked whether an ID is new, and only the home reads a digest. The others are asked once a write is known to be a repeat, which costs it a second proposal.

## Stores of earlier releases

Their IDs lie only in the buckets of their rows, and are stored as hashes, so they cannot be moved to their homes. A snapshot of IDs says whether it is `homed`. A bucket that is not is asked about every write that brings it rows, as before.
So a repeat of an old write is still known. Other keys under an old ID are still taken, and [mending that](../bugs/old-ids-are-checked-less-strictly.md) would slow every write.

## The format

The roster's format rose to 4 once, for homes, [digests](digests-of-64-bits.md), bundles and [tails](failover-without-waiting.md) together, so that an upgrade stops the old nodes only once.
