# When the store is not what a node knows it to be

## The problem

The protocol trusted every answer of the store. On real processes:

- Two 404s for a head made an heir take the table for dropped. It deleted the log and the write IDs, and logged nothing. S3 documents such 404s for 15 minutes after versioning is switched on.
- A flipped byte in a manifest list let a write be acknowledged that never appeared. One in a segment stopped an unrelated table. Neither showed anywhere.
- Nodes carried on over an old or empty disk, and over a copy of the cluster under another prefix.

Reading the code for the whole kind found more. Stories show each on the old code, but for the node record:

| Damage | What followed |
|---|---|
| A bucket record seems missing to an heir | It passed for "already handed on", and the log was deleted |
| A bucket record is lost | The bucket started again at offset 0, where the head "already covered" each new row |
| The same, seen by the collector of write IDs | The packs that only it named were deleted, so restoring it came too late |
| An import's outcome seems missing | A repeated plan opened it again, and its parts could be committed twice |
| A node record seems missing | It counted as "not frozen" |
| A changed letter in a manifest's name | The list still parses, and the real manifest looks like garbage |

## What we chose

**An absence proves nothing by itself.** "Dropped" now needs a head that once held the table, which its UUID shows, since that is a hash of the name and its generation.
A 404 for a key that nothing else vouches for is believed only if a list agrees. That costs one more trip for a name that does not exist.

**Each read is held to what was seen before it began.** A process keeps the highest counter of each head and bucket record. The floor must be taken when the read is sent:
answers overtake each other, and comparing on arrival would report damage in a healthy store. A new owner also compares the record's offset with the head's, beside its read of the IDs, so a handoff
takes no more trips. That catches a rollback of either even in a process that has seen nothing. A bucket's very first write waits one trip longer.

**A node's own heartbeat is the test of the whole store**, because nothing on it is newer. A node whose record is missing or older stays out until it is right.
The first version still acknowledged the puts that were being retried when the wrong disk came up. So acknowledgements now wait while heartbeats are not landing.
A disk that is swapped with no pause at all goes unnoticed until the next heartbeat.

**Checksums inside the objects.**

| Option | Verdict |
|---|---|
| The store's own checksum or ETag | Covers the wire and the disk, but not a bad restore or a tool that rewrites the object. ETags are not MD5 on every store. |
| The child's checksum in its parent | Iceberg's lists have no field for it |
| A last field in JSON, a header property in Avro | Chosen. Other readers ignore both, and objects without one still open. |

**One register, two calls.** `guard` stops a table and repeats the very check that failed, so resuming needs no code for each kind of damage.
`report` only shows, for work such as a takeover that holds up what it must by failing. We first wanted to clear a finding when the object's ETag changed. That never clears after a passing 404,
where the object was right all along. A missing object is reported only if it is missed twice, a second apart, because a slow heir always finds the log of a finished takeover gone.

**A trailer on each segment** names the buckets with rows in it, at about 40 bytes a table. With a corrupt index, nothing else tells which of a dead node's tables may go on.
A second copy of the index would have added about 50 bytes to every write. Reading what is left of a corrupt index would be trusting it.

**The next segment repeats that trailer,** since a segment that is missing or cut short takes its own with it, and then stopped every table of its node. Gaps in the offsets would clear only
tables that were written again later. A list in the heartbeat would also cover the last segment, but thousands of tables would ride on every probe. The copy is trusted only below the recorded position:
above it the damaged object may be a seal, and the copy would describe a segment that never landed. A segment's size is no longer checked, so a cut fails only the rows that it took.

**A drop needs only the head.** It went through the committer, which reads the metadata first, so the table that one most wants to be rid of could not be dropped. The node now swaps the head itself when the committer reports damage.

**A late node of release 0.1** could not join, but served the catalog, and its swaps would have cut history and forgotten doublings. Nothing on the store makes it exit, so heads now have a format that it refuses,
and the upgrade rewrites them all. It can still make namespaces, and tables under names that were never used, which are then what they would have been before the upgrade.

## Not done

Most of the first has [been done since](evidence-of-damage.md).

- A process that has never seen the newer head serves an old one to readers, and its collector may act on it, unless the table takes streams and a bucket changes hands.
- Nothing reads objects just to look for damage.
- A segment that is lost from the very end of a log, after the last heartbeat, looks like the log's end.

## The stand-in, and names

A stale disk could serve when one of its two witnesses had been down and the other was down now: reports went to either, and so did the question. One of two is no quorum. A restart now needs both,
and so waits while either is down. The store is incomplete then anyway.

Downloads through a second process were cut by the connection pool's idle timer, which also ran on connections in use. A reader that paused stopped the proxy's reads, and 15 s later the pool closed the connection.

For names, a connection tries one address, and a failure moves the next one on. Racing several addresses for each connection would save one failed attempt a minute, and every caller already retries.
A lookup gets 100 ms before the last answer is used. Using the cache first was simpler, but after a pod has moved, a refusal from its old address would pass for proof of its death.
