# The reproductions of missed time limits, before 0.6.0

These are 0.5.0's known ways to break the 10 s or the 15 s. Each ran once on 01e04f35, on idle cores of its own or in the simulation, unless it says otherwise. **Twelve of 26 still miss.** None lost or doubled a row.

## Those that hold

| Case | Longest wait | Slowest rows |
|---|---|---|
| Three kills, 4 s apart, under a table of 1,024 buckets. Three runs. | 4.1, 3.8 and 3.8 s | 4.1, 4.6 and 3.8 s |
| Many nodes with small shares of CPU | 3.4 s | 3.8 s |
| A kill among nodes that have little room | 7.2 s | 5.3 s |
| Gateways on busy machines, simulated | 1.5 s | 2.6 s |
| Nearly full survivors, simulated | 5.1 s | |
| Committers paused in turn | 13.3 s | 2.7 s |
| Nodes cut from each other, with plain writes | 9.6 s | 2.1 s |
| A slow process of the store | 5.4 s | 8.1 s |
| A stall of the store | 10.5 s | 9.7 s |
| A pause in a large new table | 6.0 s | 4.5 s |

So do followers in a split, renames beside a Python writer, writes that pass the limit on files, and the order of pipelined acknowledgements.

## Those that miss

| Case | What was seen |
|---|---|
| 2,400 gateways write into 240 light tables, and one node's store is slow for 20 s | Writes waited 24 s and rows 14 s. It no longer collapses before the fault, but 4,847 buckets moved. Not traced. |
| Two of ten nodes are cut to a quarter of their CPU | Writes waited 21 s, and rows 11.3 s |
| One owner's log is slow, simulated | 90% of robots' writes took over a second. Both limits held. |
| Ten owners are killed 1.5 s apart, simulated | Gateways waited 15.9 s |
| Pauses in a split | Writes waited 23 s |
| Failures amid errors of the store | Writes waited 21 s, and rows 11.0 s |
| A throttled store | Writes waited 54 s, and rows 43 s |
| A stock HTTP or Kafka client stays with a node that is paused or cut off: four scripts | It waits as long as the fault |
| Acknowledgements on separate connections, in a cut | They come in another order than their offsets, [as the terms allow](../decisions/why-the-terms-are-terms.md) |

## Seeds

10,000 new seeds passed on 8e70abe3: 8,000 from 910,000, and 2,000 with writes of several keys from -912,000.

The run of 70 processes on one machine was not made.
