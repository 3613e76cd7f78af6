# Slow puts went unhedged, and each stalled a cell

**Seen.** In the [first run on 70 machines](../runs/cells-on-separate-machines.md), gateways starved while the machines were a quarter idle. It looked like a fault of admission, as owners turned 162 proposals a second away.

The nodes' samples showed where it began. At 30% of the load, 4% of acknowledgements suddenly took over 4 s. Rows then took 7.8 s to be visible, of which encoding, uploading and committing were one. That was when segments grew past 256 kB and merges began. Twelve nodes also gave way, each over one data file.

**Cause.** All of a node's large requests shared one budget of hedges, which saved up 3 MB. A merge's late put overdrew it by its whole size, and paying that back took ten times as many bytes. Meanwhile a put that took 5 s was not sent again. A cell met such a segment every 6 s. All its owners then waited behind the undecided bundles, flushed nothing, and shut their windows.

No counter showed a denied hedge, so the cause is inferred from those times and from the cure. Neither the simulation nor eight small real nodes had shown it.

**Fix.**

- Each priority has its own budget. It saves up 24 MB, or 3 MB for background work.
- The first copy of a request that is twice overdue may borrow as much again. So puts that were only a little late leave a hedge for a real straggler.
- The first hedge goes out after twice the median of recent requests, between 250 and 900 ms, where it was always 450 ms. In `gateways-16` that took 0.08 s off the p99.

The second run had these and [group commit](../decisions/group-commit.md), and a fix to forwarding.

| At 700 to 1,100 MB/s, before the import | Mean ack | Acks over 4 s |
|---|---|---|
| First run | 1.0 to 1.8 s | 2 to 12% |
| Second run | 0.6 to 0.7 s | At most 0.2% |

**The price** is that a link which suddenly fills gets up to 48 MB of useless copies for each priority, where it got 3.

## A burst of probes

In an earlier run of eight small nodes on crowded cores, a few late puts made each node read its next 96 slots at once, to look for [slow keys](../decisions/slow-keys.md). Heartbeats then failed, and the cluster took nothing for 45 s. Heirs were reading logs too, and our own tracing added load, so the probes may not have been the whole cause. A node now has at most twelve probes out. The collapse did not come again, with the limit or without it.

## A storm of reads

In the sixth run the import saturated the store. Gets then rose from 1,300 to 10,000 a second, evenly over the nodes, and live nodes' records were read up to 290 times a second each.

We guessed at owners and heirs that poll for bundles' outcomes. Counting reads by their callers, on 14 simulated nodes with a slow store and many pauses, showed two larger sources. One is the watch on suspects, which is already paced. The other was writes that wait for a silent owner: each node read that owner's record back to back, to learn of its freeze. Forty nodes that do so make the 290.

Those reads now pause for a quarter of the time that they have gone on, until all nodes together make about 25 a second of one record. On the 14 nodes, where that is a pause of only 0.36 s, they fell from 86 to 141 a second to 63 to 97. **It has not run on the 70 machines,** where the pause is 2.6 s, and the simulation did not reproduce the whole collapse.

## Hedges to a slow process of the store

In the fifth run, one of the store's 32 machines lost most of its CPU. A hedge goes to the same key, and so to the same process. The budget is earned by the other 31, so it can pay for three copies of each request to the slow one. That breaks the rule that trouble never adds load.

| Option | Against it |
|---|---|
| One copy for each request, unless the store is losing requests | It still doubles the slow process's load |
| Charge more for a copy that loses to its original | Those losses would empty the budget again, and real stragglers would go unhedged |
| A budget for each process of the store, earned only by its own timely answers | It needs to know a key's process. The stand-in's client does, and S3's does not. There it could go by a key's folder. |

We [built something simpler than the third](../decisions/slow-parts-of-the-store.md): a process that is known to be slow gets no copies.
