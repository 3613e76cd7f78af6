# Other protobuf rows passed for a duplicate

**Found by** the test of the fixes to rows. Two writes under one ID sent 5 and 2^32 + 5 for an `int32`. The second was acknowledged as a duplicate, in a table that 0.4.0 had never seen. That release stored both as 5. Bad text and shortened paths of rescued fields did the same.

**Cause:** so that retries of 0.4.0's writes [stay duplicates](../decisions/protobuf-straight-to-rows.md), a repeat is also compared as that release read it. Nothing told which release had stored the first try.

| Option | Verdict |
|---|---|
| Compare so only in tables that are older than the upgrade | Not built. Those tables would keep the bug for every new write. |
| Note each bucket's offset at the upgrade | Not built. A stored digest has no offset. |
| Give new digests another seed | Not built. It is the smallest change, but changes the meaning of a stored field. |
| A flag on the names of runs of digests | Chosen. Doublings already label runs in this way. |

**Fix:** the names of runs and of recent details have the flag `strict`, which those of earlier releases lack. The old reading goes to the owner with a claim of its own, and matches only a digest without the flag.
An heir must also know whose log it replays, since the last writes before the upgrade are the likeliest to be retried. So the snapshot that an owner starts from has the flag too, set when the bucket is handed to it.

**Cost:** the runs of digests from before the upgrade are never merged again, so a lookup of an old ID keeps reading them. That was not measured. New writes do nothing more.

**Tests:** `ReusedIdsTest.protobufThatAnEarlierReleaseReadAlikeIsNoDuplicate`, and `LegacyRepeatsTest` on the kept store of 0.4.0, through checkpoints, a doubling and a second crash. All four cases fail without the fix.
A test in `TrueRetriesTest` had pinned the bug, as it let today's code play the old release. It now requires the refusal, and `ReusedIdsTest` has the true retry.

## What earlier releases stored cannot be mended

In each case two histories leave the same bytes on the store, and need opposite answers to the same request.

| Stored by | One history | The other | The request |
|---|---|---|---|
| 0.4.0 | 5 was sent | 2^32 + 5 was sent, and stored as 5 | 2^32 + 5 |
| Up to 0.3.0 | Rows A were sent | Rows B, with the same CRC32C. In both, the rows have since been deleted. | B |
| 0.1.0 | ID x brought row A, and then y brought B | y brought A, and then x brought B | B under x |

Refusing would fail true retries, whose senders would then double their rows under new IDs. So these stay duplicates.

One case could be narrowed, and was not built. An ID of 0.3.0 or earlier is known only to the buckets of its rows, so rows of other keys can use it again. It is stored as a hash, which does not give its [home](../decisions/homes-of-write-ids.md).
Every new write to such a table would have to ask every bucket, or every bucket would have to hold all the table's old IDs, which is up to 1,024 times their memory. The rows that slip through are new ones, stored once, so nothing is lost or doubled.
