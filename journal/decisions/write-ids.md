# Write IDs for ever, in bounded memory

## The problem

A bucket must recognise any ID that it has ever accepted. The fleet has 40,000 writers and 300 tables, so there are millions of
(bucket, writer) pairs, and a robot's numbers may be sparse within one table. A new ID that needs the store costs its write up to 200 ms,
which the acknowledgement's p99 cannot afford. A takeover opens hundreds of buckets at once, and a checkpoint covers all of a node's.

## Options

Only the last of each group was built; the others fell to arithmetic.

| Question | Option | Verdict |
|---|---|---|
| What is in memory? | A roaring bitmap for each pair | Millions of small objects for the collector to copy, and no bound |
| | Sorted runs behind Bloom filters over whole IDs | 2 bytes for every ID: 200 MB for 100 million, though they come from 40,000 writers |
| | Sorted runs behind filters of each *writer's* fingerprint and highest number | Chosen. A free-form ID is a writer with one number, so one structure serves both kinds |
| What is merged? | Each bucket's runs, when it has too many | Buckets merge at different times, so 300 of them end up in about a thousand objects |
| | Everything on a fixed schedule of rounds | The round counter restarts with each owner, so old runs pile up under hourly handoffs |
| | Whole packs, in tiers of the size that this node uses of them | Chosen. It needs no state, and a node's runs stay in about a dozen objects |
| Overlapping checkpoints? | The later waits for the earlier | A planned move would wait behind a slow periodic one |
| | The later stores the earlier's IDs again | Chosen. Sets do not mind, and each snapshot holds exactly the IDs below its offset |

Opens arrive one by one, as each bucket's record is swapped, so they cannot be batched by the caller. They read shared 1 MB pages instead.

## Figures

From `IdsBenchmark`: one thread, a 256 MB budget, a checkpoint every 250,000 writes, an in-memory store whose 50-200 ms pass in simulated time
(so no transfer time), on a machine that others were using (load 3 to 6 of 32 cores). The second column includes the fake store's MD5.

| Workload | `find` + `add` | Checkpoints and merges | Reads for new IDs | Open | Memory after it |
|---|---|---|---|---|---|
| 100 million, 40,000 writers, consecutive numbers | 358 ns | 299 ns | 0 | 1 request, 0.08 s | under 1 MB |
| The same, every 300th number | 370 ns | 483 ns | 0 | 37 requests, 0.41 s | 1 MB |
| 10 million UUIDs | 1,877 ns | 454 ns | 1,104 | 42 requests, 0.45 s | 29 MB |
| 20 million over 540 buckets, shaped like one node of the fleet | 826 ns | 416 ns | 0 | 25 requests, 0.48 s | 13 MB |

The aim was well under a microsecond in all. The fleet's shape takes 1.2, and UUIDs 2.3, as they probe every run's filter.
The profile is mostly cache misses: the bucket's newest batch, the cache of writers' highest numbers, and the filters for the tenth of writes that miss that cache.

## What went wrong

- The first version sorted each batch with a plain merge sort. A counting sort on the hash's top bits took checkpoints and merges from 934 to 454 ns for UUIDs, though the first run shared the machine with three others.
- Tags in the batch's hash index, meant to spare a cache miss, made no difference that showed above the noise on the fleet's shape (772 ns before, 826 after).
  Huge pages showed none either, though that run was on a much busier machine.
- Under a tiny budget, blocks were so small that their directories alone outgrew it. A test caught that; blocks now grow faster with their run.
  Directories still cannot be evicted. They take 200 bytes for each 2,048 free-form IDs, so 256 MB is reached at about 2.7 billion of those on one node.
- The simulation showed that writes which queue behind a cold lookup each began their own lookup only in turn. See [the simulation](simulation.md).

## Collecting packs

A pack holds runs of buckets that later move apart, so its writer cannot tell when it is dead. Reference counts would need a swap for each handoff and pack.
Letting each node delete the packs that it never handed on would cover most objects, but the rest would need a second mechanism anyway. So one node marks and sweeps.
The hard part is a swap that is still in flight. Two rules close it without any clock: holdings say below which number their writer's packs are settled (and say 0 during
a planned move), and a pass deletes nothing while a bucket record names an owner that is not live. The price is that one node reads every bucket record every 10 minutes.

## Reused IDs, across handoffs and schemas

The black-box audit sent other rows under IDs that were 1 to 10 s old, and 55 of about 570 were answered "duplicate". Both causes had been
accepted knowingly as shortcuts. Digests lived only in the memory of the owner that took the write, and were compared only within one schema.

- **Handoffs.** Keeping a minute of log would have made each takeover read ten times the indexes, and done nothing for planned moves. Each checkpoint now
  appends its writes' offsets and digests (40 bytes each) to its pack. A new owner reads them only when a known ID comes back, so a handoff is no slower.
- **Schemas.** A digest that ignores the schema would mean decoding every value of every write. Instead the rare retry that arrives in another schema is
  encoded again in the first try's. That at once showed that the simulation's own late retries were not the same rows: they filled in columns added since.

## On real processes, the nodes ran out of memory

All the figures above are of the ID structures alone. The first attempt to put 100 million IDs through real 2 GB nodes ran at about 400,000 one-row writes a second,
and after 34 million the owner died with its heap full. The takeover took 20 s, and then two heirs died the same way. Trials with 2 million IDs had passed.
We took no heap dump. Reading the code gave two causes, and with both fixed the run ends with 163 MB of live heap.

- **Budgets counted bytes, not writes.** A tiny write takes about 50 bytes of the buffer, but by our estimate 500 of heap on an heir, as its entry, ID, view of rows and place in a batch.
  IDs that were not yet stored could not be evicted, and nothing slowed their arrival. Now a node refuses writes when replaying its log would take more than its buffer's size, and
  checkpoints early at a third of that. Charging the buffer for each write would have been simpler, but the buffer is freed at the upload, and an heir's work is not.
- **An heir read the whole minute of digests at the first retry**: 40 bytes a write, or about a gigabyte at that rate. It now reads the newest that fit a quarter of the budget.
  With that, the model test found that a lookup could wait twice, if its block was evicted while the digests were being read. Such an answer is now kept like any other from the store.

A first version looked for an early checkpoint on a timer of its own. That changed nothing but the order of simulated events, yet one seed of `BalanceTest` then made three
more moves after its 50 s of settling. The version on an existing tick does not, so that test passes with little to spare.

What remains slow is an heir that has never taken a write. In small trials on shared cores, replaying a burst took it 2.6 to 7.2 s, against 1.4 s for one that had and 0.6 s for a quiet log.
A profile showed mostly the JVM's own threads. And an ordered stream of UUIDs stops for a trip to the store at each false positive of a filter, which is the likely reason why it slows as runs pile up.

## Answers that expired before their turn

Four of 100,000 seeds left a write unanswered for good. Each had 2 kB for IDs, and a client that resent a long pipeline of old ones every 2.5 s. A write starts its lookup on arrival, and the answer was kept for 5 s.
Once the queue was longer than that, each write read the store again in its turn, one after another, while every resend made the queue longer. A longer life would only have moved the edge.
An answer now stays for as long as a write waits for it, and the four seeds passed. One of them, 1082891, fails again at 29b227db on another write, [for a like cause](../bugs/seeds-that-broke-the-15-s.md).
