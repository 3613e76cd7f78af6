# Writes that wait for no rescue, and versions that wait for no takeover

## The problem

A dead node's buckets changed hands only after a version held its rows. That version needed every other owner's rows, or that owner's takeover, and a new committer had to wait
for its predecessor's rescue. So the waits formed a circle, and failures in a row added up. With six of eight nodes paused 2 s apart, each the committer, 58 of 60 seeds broke the 10 s.

Unless they say otherwise, the figures are from the simulation with free CPU: eight nodes, 16 buckets, and for pauses in turn a store of 150 to 200 ms, as in `TimeLimitStoriesTest`.

## Tails

A bucket changes hands right after the seal. Its record names the *tails*, the rows that the head lacks, each as a writer and two offsets.

| Who flushes a tail | Verdict |
|---|---|
| The new owner | Not built. It could begin only some four trips after the seal, whereas an heir writes the files while it freezes and seals. A table's part of a segment would be shared among several new owners. And a paused new owner costs a whole takeover, where a paused heir is replaced after 0.7 s. |
| Only the committer | Not built. A rescue of 35,000 files would look like a stalled committer, and be begun again by each successor. |
| **The heirs, as before; and the committer of a spread table when the version is overdue** | Chosen |

The first two were judged by reading, and not measured. The cost of the choice is that the heirs' claims, turns and long rescues stay. Only their notice to the committer went, since no writer waits for that cut now.
A tail names no slots: its writer stays frozen until the heads cover it, and that record leads to the segments.

By itself this shortened the median of the longest wait after a kill from 1.6 to 1.2 s, and after a pause only from 3.1 to 3.0 s. It made rows later when committers fail in turn (second row of the table below).

### Two false cuts

`Cuts` took a rescued bucket as complete for ever. A rescue now carries its buckets' ends, with the time at which their records were read after the seal.

The second was in no plan. An owner's flush says that its buckets have nothing else up to a tick. That was safe only because a bucket with uncommitted rows could not move.
Now a frozen owner that has yet to miss three heartbeats could commit a version that lacks a write which its successor has acknowledged.
`TailStoriesTest.anOwnerThatIsFrozenUnawaresMakesNoFalseCut` shows it in two seeds of three when the guard is removed. Waiting for the next heartbeat would delay each version by up to 0.6 s.
So the owner reads its own record beside the upload, at most 20 times a second for all tables. The calm median stayed at 2.2 s.

### Damage

Handing over before the rows are read let a bucket with a corrupt segment take writes, which two stories caught. Waiting for the rows would grow with the log.
So the heir holds the buckets back only if the rescue has failed by the time that the write IDs are stored. If the damage is found later, the new owner stops when it hears of it, or when the tail is 6.5 s old.

## Reading a silent log

Reading alone gained little. Traces showed the time going elsewhere, and each row below adds one change to those above it. They give the seeds over 10 s, of 60, and the median of the slowest row.
Neighbouring rows that differ by a few seeds differ by chance.

| Change | Pauses 2 s apart | 2.6 s apart |
|---|---|---|
| 0.3.0 | 58, 13.8 s | 25, 9.3 s |
| Tails | 58, 14.2 s | 45, 12.8 s |
| The committer reads silent logs when rows are 5 s old | 43, 13.0 s | 32, 10.5 s |
| Senders leave a lost committer sooner; its successor reads before it names itself | 17, 8.4 s | 15, 8.5 s |
| It reads tails too | 13, 8.4 s | 14, 8.5 s |
| Its questions turn the owners to it, and it names itself with its first version | 9, 7.3 s | 5, 7.4 s |
| Offers name the nodes that did not answer | 5, 7.2 s | 6, 7.3 s |
| A successor reads at once, upkeep waits for its first version, and a reading speaks for all its writer's buckets | 1 of 100, 6.3 s | 0 of 100, 6.3 s |

A run of 200 seeds just before the last small change had 2 misses at each spacing, of up to 11.0 s. In those that we traced, successors were paused before their first swap, and a bucket had been given to a node that was then paused too.
So the miss stays listed, with a test over 1,000 seeds. Part of the gain is peculiar to this fault: it pauses whichever node the head names, and a successor is now named later.

- Reading for rows of 3.6 s rather than 5 s made no clear difference, so there is no threshold of its own.
- A committer that answers but is slow is still replaced at once. Waiting for a version there took 4.2 s, over a story's limit of 4.
- One state on the way left rows invisible for 13 s in the scenario `three-pauses`. We did not trace that. After the next change, six seeds had 4.7 to 7.6 s, against 4.5 to 7.6 s in 0.3.0.
- Nine heirs paused in turn still break the 10 s, as no node survives its swap.

## Many tables

Real processes, two nodes and the store on four cores of a busy machine, one small write to each table every 3 s, and one node killed. One run each, and none of 0.3.0 beside them.

| Tables | Longest wait | Longest invisible |
|---|---|---|
| 1,500 | 9.1 s | 7.3 s |
| 2,400 | 11.1 s | 8.5 s |
| 3,000, with the lookup below | **24.5 s** | **11.3 s** |

In the second, handing on 4,564 buckets took 4.8 s, so a takeover still grows with the tables. The heir begins all of them at once, and that burst also had 24 tables taken for unwritable for a while.
A ninth of the protocol thread's samples went to finding a manifest's table by going through all tables, which is now a lookup.
The third run misses both limits. Its writes had also waited 24 s before the kill, on a machine with a load average of 100, so it does not tell how much is the takeover's.

## Not built

- Handing on first the buckets that writers are asking for, storing the write IDs of many tables in one pack, and pacing the rescues.
- Reading a bucket from Parquet or from memory. `LogFlushWriter` is the one reader of segments.
- Replacing a silent node sooner, and deriving every deadline from one trip to the store.
- A check that fails when a silent log speaks for too late a time. Making it speak for one tick more broke none of 300 seeds, so `safeguards.toml` has no entry for it.
