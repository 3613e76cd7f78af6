# The S3 client

Every user byte is put twice, as a log segment and as Parquet. At 1.5 GB/s, each 0.1 CPU-s/GB in the client is 0.3 of a core, out of a budget of 8 to 12.
The SDK's clients also retry by themselves, which turns a conditional put that won into a 412.

All figures here come from `StoreLoad`, or a small C program, on a 32-vCPU VM that other work kept busy (load average 6 to 60).
Repeats differ by 20 to 40%. Only large differences mean anything.

## Netty and the SDK's signer, not the SDK's client

| Client process | 8 MB puts, CPU-s/GB | 1 KB puts at 2,000/s, µs | 1 KB gets, µs |
|---|---|---|---|
| SDK's synchronous client, default settings | 2.1 | 960 | 750 |
| Ours | 0.43 to 0.9 | 200 to 290 | 160 to 190 |

The SDK's defaults sign every chunk with SHA-256; tuned, it would come closer. Ours signs a CRC32C header and hands direct memory to `writev`.
Netty flattens a composite buffer if it has over 1,024 pieces or any heap piece, so the client writes the pieces themselves.
A profile of large puts is 62% kernel (the copy into the socket is 20%) and 11% CRC. Little is left to win in Java.

## Tried and not kept

**Our own SigV4 code.** The SDK's signer was 54% of the Java samples for small puts, so we wrote one, shared with the stand-in, and it passed the tests.
It saved about 35 µs a request when warm (274 against 309). At a node's real rate of 100 requests/s it cost about the same for the first
minute, and then 1.0 ms against 1.4. That is at most 0.04 of a core, which did not justify owning signing code that we cannot test against Amazon. Reverted.
It came back later for another reason: the SDK cannot sign the [padded puts](../runs/minio.md) that a MinIO cluster needs. A test now compares the two signers.

That run showed something else: at 100 requests/s a request costs about 4 ms in the first 20 s, 2 ms in the next 40, and 0.6 to 0.8 ms once warm.
Short benchmarks of a lightly loaded node mostly measure JVM warm-up.

**`vmsplice`, to skip the copy into the socket.** In C on loopback, with 8 MiB messages, median of three:

| CPU-s/GB | Sender | Receiver |
|---|---|---|
| `write` | 0.41 | 0.20 |
| `write`, receiver sets `SO_RCVLOWAT` to 1 MiB | 0.37 | 0.15 |
| `vmsplice` and `splice`, with that receiver | 0.30 | 0.24 |

The sender's saving reappears in the receiver, presumably because it then reads cold pages. It would have flattered the node's figure and saved the machine nothing.
It may be worth another look on a real network card. We kept `SO_RCVLOWAT`, in the stand-in.
CUBIC cost the sender about 0.05 CPU-s/GB less than this machine's BBR; we leave that choice to the operating system.

## A client that could never write

The test that kills the stand-in's processes hung twice, once in CI. We suspected a port taken while its process was down, a restart that was refused, and a leak in the connection pool.
Fifteen kills of both processes showed none of them. The folder of the first hang gave the lead: both processes had been serving, and no put had ever reached either.
So we repeated the start and not the kills, and 3 of 12 starts hung, on two busy cores, with every put ending as "unknown: HTTP 404".

Before its first put, the client must hear a reply that is not a server error, to know whether to [pad](../runs/minio.md). It examined only replies from the configured endpoint.
A stand-in process that is waiting to be admitted answers 503, and offers its layout all the same. A client that took the layout then sent everything by it, and never examined a reply again.
It now examines every reply, and a directed test holds a process in that state. The kill test now names the last failed put, which would have shown the cause at once.

## Two bugs that only MinIO showed

- It answers a suffix range on an empty object with 206 and a `Content-Range` that our first pattern refused.
- It closes the connection after a 412 without sending `Connection: close`. The contract test failed once in about six runs, when the pool
  reused that connection in time. A raw socket confirmed the cause. In production it would have turned the next swap into "unknown". The client now drops a connection after any 412.
