# The stand-in store

It has to take 3 GB/s beside the nodes that are being measured (MinIO needs about 3.6 CPU-s/GB), spread over hundreds of machines, and never lie about what it holds.
Figures are from a 32-vCPU VM that other work kept busy (load average 10 to 65), with the store on tmpfs.

## On one disk

A body is a numbered file, and an append-only journal maps keys to files. One thread runs all conditional checks and syncs a batch at a time.
Even a refusal waits for that sync, because a 412 caused by a write that a power loss then undid would be a lie. `strace` shows the order: body, folder, journal, reply.
Real power loss has not been tested.

We did not name files after keys: keys such as `a` and `a/b` collide, and a list would have to walk and sort folders.

**Reusing files.** Logs are deleted as fast as they are written, so deleted files are overwritten in place. The first 5 s of 8 MB puts on a new store cost
3.1 CPU-s/GB, with fresh pages and a cold JVM; the next 5 s cost 0.8, and later runs 0.45 to 0.55. We did not separate the two causes.
Reuse has a trap: after `sendfile` returns, the socket still points at the file's pages, so overwriting the file could change a reply in flight. A file that has been sent that way is never reused.

**ETags.** We did not try MD5, which at under 1 GB/s a core would cost more than everything else together. CRC32C and CRC32 are the checksums that clients send, and the two take 11% of the profile.
The ETag ends in `-1`, like that of a multipart upload, so that clients do not take it for an MD5.

## Reaching the right process

| Option | Why, or why not |
|---|---|
| Always pass the request on | Kept, for stock clients. With three processes it cost the store 1.15 to 1.23 CPU-s/GB against 0.78 to 0.86, and it doubles the network's load |
| 307 redirects, cached | Not built. Nearly every key is new, so a cache never hits, and the body would be sent before the redirect came |
| A list of endpoints in each node's settings | Not built. Every node would need a second setting that must agree with the store's |
| A reply header that offers the layout | Kept. A node still has one endpoint, real S3 never sends the header, and a wrong guess only costs a hop |

Hashing whole keys spreads one hot table, but makes every list ask every process. Hashing folders makes lists cheap, but puts a node's whole log on one machine.
So whole keys are hashed, except in the small folders that nodes list often. Lists of logs, heads and data files still ask everyone.

The first rule for those folders took a regular expression's first match. While adding folders we saw that a key could then match differently from its own prefix, and a list would miss it.
The rule is now the shortest folder that matches, which is safe for any pattern.

## Lost disks

A process cannot tell an emptied disk from a new store, so the others remember. Asking only two neighbours fails when three neighbours lose their disks together.
A new disk therefore needs everyone's word, once. The cost is that a new store starts only when all its processes are up.

## Start-up with many keys

Two million keys took 67 s to open after a kill. We suspected inserting them into the skip list in the journal's random order. With the index alone (no body files),
that took 35 s, and replaying into a hash map and inserting in sorted order took 10.5 s. The whole start-up was not measured again.
