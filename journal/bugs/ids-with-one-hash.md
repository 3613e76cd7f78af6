# A writer could make an ID that passed for another's

Found by reading. An ID was stored as its writer's Murmur3 hash, with a fixed seed. A name that hashes like `r2`, and that r1's token may use, was worked out in seconds. Its writes then used up r2's IDs.

IDs are now stored by the first 127 bits of their SHA-256. A snapshot that goes back to an earlier release is not `sha256_only`, and there an ID that is not found is also sought under its Murmur3 key.
Nothing is stored under such a key any more, so a made-up collision can only get its own maker refused. It can still tell its maker that an ID from before the upgrade is in use, and a collision that was stored then stays.

| Option, not built | Why not |
|---|---|
| A secret seed | Murmur3 has collisions that hold for every seed |
| Hash the stored IDs again | Only their hashes were stored |
| Always seek both keys | Every table would pay for it |

Cost: one block of SHA-256 for each lookup, and a second lookup in buckets of earlier releases. Not measured.

Rows under one ID are still compared by CRC32C. A writer can only fool itself with that, and by chance one reuse in four billion passes.

Tests: `CollidingIdsTest`. `EarlierStoresTest` holds the IDs of both releases.
