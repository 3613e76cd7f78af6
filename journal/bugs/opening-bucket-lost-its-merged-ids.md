# A bucket that waited to be owned lost its merged write IDs

**Found by** the simulation's seed 3220, once other changes had shifted its draws. The code was the same in 0.6.0.

**How it showed.** A node published holdings that named a pack of write IDs which the collector had deleted four seconds before. An heir could not have opened that bucket once the pack's inputs were collected too. No row is lost, but the table would count as damaged, and its IDs would be gone for good.

**Cause.** A new owner reads a bucket's IDs while it puts the record's mark, and takes the bucket when both have ended. Here the put kept failing for seconds. The IDs were already open, so another bucket's checkpoint had their runs merged into a new pack. The next holdings declared that pack settled, and did not name it, since the bucket was not yet owned.

| Option | Verdict |
|---|---|
| Settle no pack while any bucket is being taken | Not built. It is one more case beside that for buckets which are leaving, and a mark that cannot be put would stop collection. |
| **IDs are open only once the bucket may be owned** | What can be merged is then just what checkpoints name. It also removes the second place that closed them. |

**Cost.** None. The two still run side by side.

**Tests:** `OpeningBucketsTest`, and the seed. Both fail without the fix.
