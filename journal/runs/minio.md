# A MinIO cluster lost acknowledged writes

Killing one of four MinIO processes on one machine lost nothing, and cost no write more than 0.5 s. That proved
little: a killed process resets its connections. When a whole machine vanished silently, acknowledged writes were lost in both of two runs.

## Two wrong guesses

In the first run, files that versions named were answered with 404. One had two bodies on one drive, written 3 s apart,
and no metadata on another. We blamed a hedged put that replaced an object and failed halfway, and made every put of an immutable
object a put-if-absent. That saved the files. In the second run a head went back from version 27 to 25.

The next guess was a known bug: MinIO skips a put's condition when it cannot read a quorum
([minio/minio#21603](https://github.com/minio/minio/issues/21603), fixed after the last release that its repository tags). But three drives of
four are a quorum, so that could not be the start of it.

## The cause

A Python loop with no Firth in it swapped counters with `If-Match` and read them back, against `RELEASE.2025-01-20` on four VMs.
One VM was cut off. Four copies of the loop ran at once, on 10 keys each:

| The client hangs up after | Attempts in flight | Result |
|---|---|---|
| Never | 1 | Sound |
| Never | 3 | Sound |
| 5 s | 1 | Three keys were answered 404. One went from 41 back to 37, by a put with a stale ETag. |
| 5 s | 3 | Sound, this time |

So the trigger was our timeout, and not hedging. MinIO's source gave the rest:

1. A put renames the new object into place on every drive, and waits for all of them, a silent one included.
2. The client hangs up, which cancels the request. A cancelled request counts as lacking a quorum, however many drives succeeded.
3. MinIO tells the drives that succeeded to undo the write. The handler for remote drives (`DeleteVersionHandler`) drops the options that say
   so, and deletes the object instead. The last revision of the source has the same handler.
4. The object is now missing, and this release lets `If-Match` win on a missing object. A stale writer takes its place.

Nothing in that needs a lost machine, which only widens the window from milliseconds to half a minute. So we hung up on a *healthy*
cluster, at a random moment within 30 ms of sending a replacing put, and read the key afterwards:

| Store | Body | Old bytes | New bytes | **Object gone** |
|---|---|---|---|---|
| 4 servers | Plain | 352 | 944 | **104** of 1,400 |
| 4 servers | `aws-chunked`, then 1 byte | 191 | 559 | **50** of 800 |
| 4 servers | `aws-chunked`, then 8 KiB | 0 | 1,600 | 0 of 1,600 |
| 1 server with 1 drive (within 6 ms) | Plain | 502 | 98 | 0 of 600 |
| 1 server with 4 drives (within 12 ms) | Plain | 506 | 94 | 0 of 600 |

Killing a node in the middle of a commit could therefore have destroyed a table on a healthy MinIO cluster.

## Options

| Option | Why not |
|---|---|
| Never time out a put | A node that dies still hangs up. |
| Distrust a win, or check that heads only rise | It detects the loss. The head is gone all the same. |
| A versioned bucket, where the undo should remove only the new version | Each node rewrites its record 216,000 times a day. Not tried. |
| Never replace an object: a new key for each version of a record | A new storage format, and more requests on every store. |
| Refuse MinIO clusters | Safe, and the fallback had nothing else worked. |
| **Keep MinIO from seeing the hang-up** | Chosen. |

Go's HTTP server starts to watch a connection only when the request's body has been read to its end, and MinIO stops reading an `aws-chunked`
body at its trailer. With more padding after the trailer than MinIO reads ahead, it never cancels the put: the third row above.
A put that lands after its sender gave up is something that the protocol already allows for.

It rests on behaviour that nobody promises, so it is used only for a store whose replies are MinIO's, and `MinioContractTest` hangs up
on a real MinIO and requires the put to land. With the padding set to zero, that test fails. The costs are 8 KiB a put, one `HEAD` before a
client's first put, and signing code of our own, which `SignerTest` compares with the SDK's.

## With Firth on it, and a second trap

The first run on four VMs with the padding was reported as losing rows again. They were not lost. A log segment that was being written when the machine
was destroyed could not be read, so the takeover of that log could not finish. MinIO's list of locks showed the put still holding its key, and its
socket to the dead machine still had bytes to send. No request's cancellation reaches that upload. It ends with the socket's timeout, 10 minutes by default. At 10 minutes
and 3 seconds the takeover finished and committed the log's rows. The check had ended by then, so those rows were not compared one by one.

A client cannot get round this: skipping the segment would lose whatever it holds. With `MINIO_CONN_USER_TIMEOUT=20s` and half the load, two more runs on VMs lost nothing,
with every row checked. Three on one machine lost nothing either; they used the default timeout, and did not meet the trap.

## What is left

The stall is MinIO's. It takes 20 to 30 s to give up on a silent server, and finishes no put meanwhile: 25 s in the bare loop.
Firth adds 10 to 25 s to that, because a node whose request has failed for 30 s drops its state and must be taken over, just as the store comes back.

By the source, a put that really loses its quorum halfway takes the same undo. With two of four servers cut off for 35 s (in network namespaces,
one run), the padded loop stayed sound on its 20 keys and the plain one went back on two. One run does not show that it is safe.
