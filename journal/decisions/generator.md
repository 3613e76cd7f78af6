# Making the load cheaper than the thing it measures

## The problem

No run of `fleet` had counted. On 32 vCPUs the generator took 12.7 cores, the store 4.1 and the nodes 12.5, and the import then
saturated the machine. On a VM that hands free pages back to its host, runs also collapsed at the warm-up's step from 20% to the full rate.

We profiled a sixth of `fleet` on six cores of a busy machine, so the shares below are rough. The figures for the whole fleet are from a machine with nothing else to do.

## The generator

| Change | Share of the generator's profile, before | After |
|---|---|---|
| Catalog readers on one Netty loop, not the JDK's client with a virtual thread for each load | about 9% | 3 to 4% |
| Less code for the JIT, by the above and by rehearsing the import's encoder in the warm-up | 13% | 9% |
| Noise from a masked pool; words chosen without a branch | 6.3% | 3.8% |
| `FirthClient.table` without a parse, a lock or a map for each client | 2.3% | 1.1% |
| Robots drawn by the alias method. A guide table came first, and gained little: the cost was cache misses, not steps. | 1.3% | 0.7% |

The total fell by a quarter on the sixth, so a share that stayed level also fell. On the whole fleet it went from 12.7 cores to 8.0, partly because the machine was no longer saturated.
We had aimed for 6. The client's I/O threads take 4.7, and about two thirds of that is the kernel: one `write` and one `read` for each write, on sockets that were last used a quarter
of a second ago. On loopback the sender also pays for the receiver's side of TCP. Only fewer connections would remove that, and they are the point of the workload.

**Noise.** A plain pool repeats, and a compressor could find that. Each 8 KB of a value is now the pool XOR a 64-bit hash of its own, which is a loop of loads and stores, and no two stretches match.
The rows of a seed changed with this.

**Not built.** Generating on the client's I/O threads would keep a write in one core's cache, for perhaps 5%. It needs a way into those threads that no real user has.

**The JIT's thresholds.** Ten times the JVM's own halved the compiler's share, and doubled the readers', whose code then stayed in its profiling form. At a node's low thresholds the compiler took 12%. Shards use the JVM's own.

## The store

A quarter of the stand-in's CPU went on getting pages for tmpfs, and far more where the VM first had to get them from its host.

| Option | Verdict |
|---|---|
| Touch the memory and free it before the run | Not built. This kernel gives free pages back after two seconds. |
| Ballast files, deleted as the store grows | Not built. It pays for freeing and for allocating, both during the run. |
| Spare files of the right sizes | The store has these, but sizes are not known ahead. |
| Slabs of 2 MB, written before the load; a large body is spread over several | Chosen. An object could already be a list of files, for multipart uploads. |

With that, and one store process where there were three, the store went from 4.1 cores to 2.75. The warm-up now climbs as the square of time, and no run has stumbled at its end since.

## Mistakes

- The first four full runs after these changes all died in the check, and gave no report. The reserve took 65% of the memory, and each shard's collector was free to grow to 9 GB, which in the check it does.
  We had sized the heap for a backlog that we expected never to happen. Memory stood at 108 to 112 GB of 125 before the check, so we took it for the cause. With a ceiling on the shards, a smaller reserve, and the nodes ended before the check, at least 24 GB stays free.
- We took the import's slowdown for a lack of cores. It is still there with a quarter of the machine idle on average: from 2 s after the import starts, acknowledgements lag by up to 2.5 s for about 5 s. That is all of the miss on ack p99.
  On the sixth we saw two things at that moment. The workers' direct buffers took a fresh page for every 4 KB written, so they are now on the heap: page faults fell from 26,000 a second to about 1,000, and the worst ack from 2.8-4.6 s in five runs to 0.8 s in one. And the import's first calls made the JVMs throw away compiled code: about 90 methods in the node and 50 in the store.
  One run on a busy machine does not prove the cause, and the table below is from before that change.
- We chose the parallel collector for its low cost, and never looked at its pauses. They were 0.2 to 0.3 s every 3 s in steady running, and seconds after a fault, and all counted as the nodes' latency. See [fleet-kill.md](../runs/fleet-kill.md).

## The runs

All at 15e8370, in this order, on a newly started 32-vCPU VM. Readers sent `Prefer: no-metadata-file` in all but the last.

| Run | Counted | MB/s | Node cores | Generator | Store | Ack p99 | Puts a second |
|---|---|---|---|---|---|---|---|
| `fleet` | No: it fell behind at the import, and shed 80,552 writes | 1,397 | 11.98 | 8.52 | 2.82 | 9.17 s | 511 |
| `fleet` | Yes | 1,498 | 12.15 | 8.04 | 2.71 | 1.08 s | 518 |
| `fleet-kill` | No: P1 and P6 broke, and the other nodes' buckets had an ack p99 of 13.8 s | about 1,120 | 12.64 | 8.69 | 2.56 | | 528 |
| `fleet` | Yes | 1,499 | 12.27 | 8.35 | 2.74 | 1.23 s | 518 |
| `fleet --secure` | Yes | 1,504 | 13.99 | 10.19 | 2.75 | 2.12 s | 517 |
| `fleet`, stock readers | Yes | 1,500 | 11.96 | 7.90 | 2.80 | 0.89 s | 596 |

The check took 23 s for 72 million rows. On the sixth, its first seconds are mostly manifests through a cold AWS SDK, and the JIT. We left that.
