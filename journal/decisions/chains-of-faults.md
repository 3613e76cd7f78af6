# Chains of faults

## The problem

A write of many keys needs all its owners at once, for about 0.4 s. When owners fail one after another, it gets through only in a *window* between the end of one takeover and the next fault.
Nothing drew such chains. The new scenario `chain` draws eight kills, pauses and cuts of owners, heirs and committers, 1 to 5 s apart, on 16 nodes with tables of 4, 64 and 1,024 buckets. Six of its first eight seeds broke the 15 s, with waits of up to 26 s. Robots waited 11 s at most, and rows 8 s.

On 70 machines, the takeovers of tables with gateways took up to 4.7 s, and those of other tables about 1.2 s.

## What the traces showed

| Found | Change |
|---|---|
| Only a node's neighbours on the ring know that it has failed. Other heirs dealt buckets to it, even seconds after its own takeover. | Heirs ask the likely successors whether they are ready, beside the seal. |
| A call to a paused owner was sent again by letter, and failed only when the coordinator saw the freeze. The heirs then waited for the abort. | At the first silence, the coordinator reads the owner's record. If the heartbeat in it is over 0.7 s old, the bundle is aborted. |
| A new coordinator read the records of 1,024 buckets one write at a time, for 1.3 s | It asks its cell once which buckets each node holds |
| The log was read again after the freeze, as the frozen record has a later position | It is read up to that position beside the freeze |
| A fenced owner waited for its open segment, though the parts in question were long durable | It waits only if one is not |
| Each poll for a dead coordinator's verdict took three trips in turn | It takes one |
| A repeat needed all its owners at once too, and for longer, as each must look its ID up | The coordinator keeps what each owner has found, and asks those that are there |
| A flush that was given back and offered again restarted the 4 s before a stand-in is asked | The wait goes on |

The first five went in together, and were not measured apart. Each change redraws the seeds, so differences of a seed or two are chance.

| `chain` | Seeds within 15 s | Longest waits, s |
|---|---|---|
| Before | 2 of 8 | 24.9, 25.5, 26.2 |
| The first five | 4 of 8 | 18.7, 19.5, 21.1 |
| And the verdict's poll, and a quicker detection of pauses | 5 of 10 | 20.3, 20.6, 24.0 |
| And repeats | 9 of 12 | 15.2, 15.3, 18.2 |

The readiness check is not the [survey](dealing-without-a-survey.md) that once gave one survivor everything. It runs beside the seal, asks nothing about room, and is ignored if over half of the nodes are late. So a survivor gets at most about twice its share.

On 70 machines, takeovers then took 0.9 to 3.6 s, in a run whose hosts withheld a quarter of their time. On one cell of 16 they took 0.7 to 1.6 s. The log now gives each one's steps.

## What went wrong

- **Aborting at the first silence,** with no read of the record, broke the 15 s when links were cut over and over. A cut owner still has its heartbeats, and a letter serves it sooner than an abort.
- **The first readiness check had two holes.** Buckets that the dead node had never written to were placed by another path. And an heir that was cut from its peers rejoined, and gave buckets to itself. The test suite found the first, and real processes the second.
- **Reading the buckets' records and the outcomes beside the seal** should have saved two trips. The mean takeover of a kill went from 931 to 917 ms, since the log's indexes arrive only as the seal is put. It was reverted: see the commit "Read a dead node's records and outcomes beside its seal".
- **The benchmark could not start a cluster that was to be cut.** A node is ready once a peer has reached it, and its relay got its target only once all were ready.

## Other results

| Simulated | Longest wait, s | Rows, s |
|---|---|---|
| `short-chain`, of three faults; ten seeds, before the change for repeats | 4.1 to 11.6 | 8.5 |
| `tenth-killed`: seven of 70 nodes, beside gateways; three seeds | 3.9 to 4.9 | 5.0 |
| `one-kill` and `one-pause` after the first five changes, at about 69% of the CPU; four seeds each | 4.1 to 4.5; 5.3 to 6.2 | 5.7 |
| The same at the end, at 69 to 77%; three seeds each | 5.2 to 6.2; 4.5 to 7.0 | 6.5 |
| The same without asking for repeats amid failures | 5.1 to 6.0; 4.8 to 6.4 | 5.8 |

So one failure still costs over 5 s, and the asking adds about 0.15 s. We did not trace what else made a kill dearer meanwhile.

Real processes had four cores for all nodes, clients and the store. The benchmark counted none of its runs, as the nodes waited for cores.

| Run | Longest waits, s | Rows, s |
|---|---|---|
| `faults/chains`, two chains of four, before the last two changes; three seeds | 13.0, **15.3, 21.7** | 9.4, 7.5, **11.5** |
| `wide-table-chain` at a fifth of its bytes; three seeds | 5.3, 7.9, 7.7 | 5.3 |
| A pause in a new table of 1,024 buckets, which used to miss in half of its runs | 7.7, 7.4, 9.5 | 6.7 |
| Pauses in a split; failures amid the store's errors | **33.7; 34.1** | 5.4; **10.4** |

## What is left

| Fault | Until the next window, about |
|---|---|
| A kill | 1.6 s, or 2.1 s with a bundle's vote outstanding |
| A pause, or a cut from the store | 3 s |
| A cut from all peers | 5 s, as witnesses first try for 2 s to reach the node. With two such nodes, each is the other's silent witness, and it takes longer. |

So a long enough chain of short gaps still breaks the 15 s. Ten kills 1.5 s apart miss every window by about 0.1 s, and writes wait 16 to 18 s.

We worked out one design that needs no window, and did not build it. A bundle would stay open, and its missing parts go to the successors. But every other write of the table waits behind an open bundle, and so does the version. That trades the gateways' 15 s for everybody's 10 s, and changes the rule for verdicts.

A hot table's rescue still falls to one heir. On two cores, 170 MB filled that heir for 4 s, and its handover took a second longer than others.
