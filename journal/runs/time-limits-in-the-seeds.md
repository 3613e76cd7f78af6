# What broke the time limits in the seeds

## The problem

Of 10,002 seeds with costs, two kept writes waiting for over 20 s and 77 lost over 5% of their head swaps. One of 27,750 plain seeds broke the 15 s.
A seed draws its fault after its warm-up, so any change to the code gives it another fault. We therefore judged each fix by a few hundred seeds of one kind, with a stutter's rhythm held in a range, and read the traces of the worst that *passed*. Half of the causes below came from those.

## Short stalls

The two long waits were a node stopped for 245 ms and run for 47. A timer every 100 ms counted only gaps over 300 ms, and each was 292.

| Option | Verdict |
|---|---|
| A lower limit | Some rhythm is always just under it, and a full node's timers are late too |
| A timer every 10 ms | A hundred wakings a second on every idle node. Not built. |
| Count late timers as a sample, and excuse as much lateness as the node's CPU explains | Chosen. A full node is late because it works, and a stopped one is late with its CPU idle. |

The intervals vary, or they would fall in with the rhythm. We first drew them at random, which shifted every seeded test; they now follow a fixed sequence.
`quick-stutter` (190 ms and 12) made writes wait 24.9 s without this. Stops under about 35 ms are still not seen, and leave only a slow node for placement to relieve.

A restarted half-core node in `starved` is later than that while it compiles, and gave way up to three times in a run. On a full node only stalls over 0.7 s now count, and two runs then had none. They must count there, since a node on a machine that others fill seems full too.

A long pause counts for 1.5 s at most, since one alone is no stutter. A node stopped for 2.05 s and run for 1 s stayed just under the limit by that, and just outran its freeze, so rows took 9.9 s. A second long pause soon after the first now counts.

## Clients that stayed with a deposed node

With stops of 1.5 to 2.2 s and runs of under 0.1 s, the buckets had new owners after 3 s, and writes still waited up to 15.4 s. At each waking the old owner refused some old write, which its clients took for a sign of life, and it never got as far as their pings.

We tried the node's side twice: no unasked pongs from a node that cannot serve, and then unasked refusals. Neither changed the worst seeds, since the node had no time to send anything. A refusal "unavailable" is now no sign of life, as was already so between nodes.
In 53 seeds, the 90th percentile of the longest wait fell from 9.6 s to 5.7 s.

## A hole in the log

A kind of put counted as stuck only while none sent later had landed. For a log that is wrong: segments behind a hole acknowledge nothing. In the plain seed, the first segment hung for 10 s while the third landed.
A log is now as stuck as its oldest segment, and gets as long as any single key, where it had 8 s. `log-hole` waits 7.2 s, and without this as long as the fault lasts.

A node that had given way returned while its data puts still failed, and only the rule of 8 s without a commit removed it again. Its last incarnation's puts were still being tried, and a kind of put was judged by its oldest, whose trouble dated from before the node's heartbeats. Such puts are now left out first.

In one seed a large file hung, and did not count, since a small one of its tick had landed. The next file then had the longer time of a single key, and rows took 10.3 s. Both now count as keys, though only the later one starts the clock.

## A sole owner that cannot swap

A node waited for its own commit without limit, so when only its swaps failed, the one way out was to give way. That took 8 to 9.7 s, and over 10 s in a seed where the cluster could not spare it.
Flushes now leave their own node as they would any slow committer. At first each new flush took the role again, and another node's upkeep ended each try just before it counted as stalled. The node now leaves the role alone for 10 s.

## Lost swaps

| Cause | Remedy |
|---|---|
| A node that had woken or given way went on committing. As a sole owner it even took the role back from its heir, and lost again. | It swaps only after a heartbeat that it sent since it woke. |
| To a node that is out of the cluster every committer seems gone, so its compaction took the role | It goes to the named committer |
| On a full link a swap's answer was late, and the hedge lost to the first put | The hedge reads the head first. Heartbeats keep the plain hedge, as they have no trip to spare. |
| A candidate that lost to the committer tried again, so both lost once | It leaves the role where it is |

The mean for a seed fell from 0.5 to 0.7 lost swaps to under 0.1, for pauses, stutters, failing heirs and floods alike. What remains is mostly a put that was already on its way when its node stopped.
At first a swap that the read showed to be overtaken passed for a put that had landed, so a node whose swaps all failed did not give way.
At first, too, a woken committer failed its commit, and the retry half a second later met the next pause. It now waits for the heartbeat.

## Where a takeover's time goes

One traced kill, in seconds: frozen at 0.25, sealed at 0.4, the rescue offered at 0.85, the other owners' flushes for its cut at 1.45, committed at 1.7 to 2.0, handed on at 2.05, the first grant at 2.3.
The wait for the cut was the only step that nothing needed. The heir now gives notice when it begins, so the other owners flush meanwhile. The longest wait in 67 kills, as median / 90th percentile / worst, went from 2.5 / 3.5 / 4.3 s to 2.2 / 3.0 / 3.8 s. Those include working off the backlog.

With a second and third failure, the one step that waited for nothing was a part of a rescue that had been given to a paused helper: 2.5 s, which took one seed to 9.5 s. A helper that is suspected now gets no work, and one that is late must answer a probe.
We also tried counting a rescue's bytes as a debt of its heir. In two runs of `starved` rows took 8.2 and 6.2 s with it, and 7.8 and 6.1 s without, so it is gone.
No seed of failing heirs waited over 8.8 s for an acknowledgement, so the simulation does not explain the 13 to 15.6 s that the audit's writers have waited.
