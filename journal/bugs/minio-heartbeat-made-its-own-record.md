# On MinIO, a node took an empty disk for its own

**Found by** the test of an operator's work, on 0.4.0. MinIO came back for 20 s with an empty bucket, and then on the right disk. The node stayed ready and acknowledged 11 of 20 writes, which were then lost. Two nodes acknowledged all 20.

**Cause:** a node knows its disk by its last heartbeat, which is a swap. MinIO `RELEASE.2025-01-20` lets `If-Match` win on a missing key, so the heartbeat made the very record that was to prove the disk.
[The first trial of MinIO](../runs/minio.md) had seen that behaviour, but the probe never tried it, and the stand-in behaves as Amazon S3 documents.

Every other swap had the same fault. A stale committer could put its head in the place of a lost one, and so could an owner its bucket's record, or a coordinator its group's.

## Fix

The probe now swaps a key that does not exist. If that wins, the S3 client reads one byte of an object before each try to swap it, and reports a loss if it is missing. So the protocol sees one behaviour on every store. The probe goes by what the store does, so a proxy that hides MinIO's headers makes no difference.

| Option | Verdict |
|---|---|
| Refuse such a store | The manual says that MinIO works |
| Read a second object, written only at joining, beside each heartbeat and segment | Not enough alone, as it mends only the heartbeat. Added later: see below. |
| Look before each swap, where the probe finds the fault | Taken |

**Cost:** on such a MinIO each swap takes two trips in place of one. Log segments are not swaps, so acknowledgements wait no longer. Other stores pay nothing.

## The window between the look and the put

The look and the put are two requests. If the disk was exchanged between them, as when a node is paused just there, the heartbeat still made its record anew, and the node went on.
The test of that showed a second fault: the node counted those heartbeats, and so took the right disk for an old one until it was restarted.

On such a store a node now puts `nodes/<id>.witness` once, as it joins. A heartbeat counts only if a read after it finds the witness, and every check of the disk reads both. That is up to 20 more reads a second for each node, and a third trip for a heartbeat.
One witness for the whole store would not do, since a node that starts on the empty disk would put it there.

**Tests:** `StoreContract.onceProbedItLetsNoSwapCreateAnObject`, which failed on a real MinIO before the fix, `StoreProbeTest`, and `ExchangedDiskTest` for the window. In the first case, one node and two now acknowledge none of the 20 writes, and resume by themselves.
