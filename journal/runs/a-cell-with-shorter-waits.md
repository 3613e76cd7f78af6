# One cell on separate machines, with shorter waits

## The questions

Written before any machine was borrowed.

1. Which of the waits that Firth chooses can go, and what does each cost in puts, CPU and the other kind of writer? One machine cannot tell, since a message between small machines takes 5 to 15 ms there and well under one here, and since 16 owners and their load do not fit on it beside other work.
2. Taking turns with 0.6.0, does the result have medians of 0.5 s for gateways and 0.32 s for robots, half the p99, and no wait over 5 s after one failure?
3. Where does the time go afterwards, at full size?

The first is answered in [the decision on beats](../decisions/bundles-on-a-common-beat.md), and the third in [the table at full size](where-the-time-goes-in-0.7.md).

## The answer to the second

**The medians fell by a third, and the tail did not improve.** Gateways are at about their aim. Robots, the p99 and the 5 s are missed.

| Aim | 0.6.0, six runs | The new code, nine runs | Verdict |
|---|---|---|---|
| Gateways' median, 0.5 s | 0.58 to 0.98 s; typically 0.77 | 0.42 to 0.60 s; typically 0.51 | Met in four runs of nine, so **missed** |
| Robots' median, 0.32 s | 0.51 to 1.27 s; typically 0.70 | 0.37 to 0.60 s; typically 0.50 | **Missed** |
| Half the p99 outside faults | Gateways 2.5 to 18.7 s | 2.8 to 12.5 s | **Missed,** and no gain |
| No wait over 5 s after one kill | 4.3 to 8.9 s | 3.9 to 6.4 s | Met in five runs of nine |
| Nor after one pause | 7.1 to 29 s | 6.6 to 26 s | **Missed** |
| A planned move stops gateways for 0.4 s | The median handover took 0.66 to 1.63 s | 0.44 to 0.85 s | **Missed** |

No row was lost or doubled in any run that was checked. The new code made 97,000 puts in a run where 0.6.0 made 87,000, and took about as much CPU.

## Method

The load is one cell of `fleet-night`: 428 MB/s on 16 nodes, half from gateways, with three imports, on a store as slow as S3. After 60 s of warm-up come 120 s, in which the hot bucket's owner is paused, then the committer is killed, and then two nodes at once. Nodes had 2 vCPUs and were not picked. The store's 14 machines and the clients' 6 were picked by stolen time.

Three cells ran side by side, and each ran the builds in turn. The clients logged their writes' times. "Calm" leaves out 3 s before each fault and 12 s after, so it holds the rest of a longer backlog. "Many" is the gateways' writes that have several owners. The others go to light tables with one owner, and are a little over half. Times are in seconds.

| Cell | Build | Median: robots, gateways, many | Calm p99: robots, gateways | Longest: pause, kill, two kills | Stolen: median, worst node | Promises |
|---|---|---|---|---|---|---|
| A | 0.6.0 | 0.82, 0.85, 1.38 | 2.0, 3.7 | 7.1, 8.0, 8.5 | 9, 18% | Held |
| A | First | 0.52, 0.54, 0.93 | 2.2, 3.0 | 6.6, 6.1, 5.9 | 7, 10% | Held |
| A | Second | 0.50, 0.48, 0.85 | 2.8, 5.0 | 12.6, 3.9, 6.1 | 6, 8% | Held |
| B | First | 0.45, 0.49, 0.74 | 2.4, 2.8 | 8.1, 4.9, 9.2 | 7, 15% | Held |
| B | 0.6.0 | 0.51, 0.58, 0.88 | 1.7, 2.6 | 8.8, 4.3, 6.3 | 4, 11% | Held |
| B | Second | 0.37, 0.42, 0.60 | 2.9, 5.1 | 6.6, 3.9, 3.7 | 5, 13% | Held |
| C | 0.6.0 | 0.68, 0.77, 1.14 | 1.5, 2.5 | 9.4, 8.9, 7.8 | 7, 11% | Held |
| C | First | 0.45, 0.50, 0.80 | 3.6, 7.7 | 10.1, 4.6, 5.5 | 7, 9% | Held |
| C | Second | 0.51, 0.51, 1.26 | 6.5, 12.0 | **21.1**, 6.4, **23.2** | 7, 14% | **15 s broken** |
| D | Third | 0.60, 0.60, 1.25 | 5.4, 12.5 | **26.3**, 5.2, 7.0 | 8, 29% | **15 s broken** |
| D | 0.6.0 | 0.73, 0.76, 1.35 | 4.4, 13.7 | **15.4**, 5.6, 7.2, and **28.5** between | 6, 11% | **15 s broken;** rows not checked |
| E | Third | 0.52, 0.54, 0.92 | 2.3, 4.5 | 7.3, 5.5, **18.0** | 7, 12% | **15 s broken** |
| E | 0.6.0 | 1.27, 0.98, 3.76 | 7.0, 18.7 | **29.0**, 6.7, **26.7** | 6, 16% | **15 s broken;** rows not checked |
| F | Third | 0.48, 0.51, 0.86 | 4.0, 6.2 | 7.2, 4.1, 6.4 | 5, 25% | Held |
| F | 0.6.0 | 0.66, 0.69, 1.13 | 2.0, 2.9 | 7.1, 4.8, 7.9 | 4, 17% | Rows not checked |

- **First** is f3bf1777 with the JVM's own trap limits, and **second** the same with limits of zero. The compilers took 1.3 to 1.4 cores against 1.0 to 1.2, and a kill cost many-owner writes 4.6 to 6.1 s against 3.9 to 4.8. So small machines keep limits of zero.
- **Third** is 76fbcc2b, with the fixes for [a straggler](../bugs/straggler-barred-its-own-copy.md) and for [the hot bucket's heir](../bugs/hot-buckets-heir-gave-way.md). Its machines were more crowded. I took its tail for a regression until 0.6.0 did as badly on them. Those three runs of 0.6.0 had timing logs on their nodes too.
- Two earlier runs had no control. With the beats alone, the medians were 0.36 and 0.42 s and the longest wait 7.1 s. With moves and relief too, on a store whose worst machine lost 57%, they were 0.44 and 0.46 s and **15.7 s.** Their rows were right.

## What stands in the way

- **The median is the machines'.** On quiet ones, with no import or fault, it was 0.30 and 0.41 s. In these runs the nodes' machines were only 34 to 41% idle, a message took about 15 ms, and a cell spent about a third of the run catching up. In that time a robot waits for the slowest owner's puts.
- **The tail is the hot bucket's owner.** It needs about three quarters of its machine. In cell D it lost a fifth of its time to the host and was 1 to 3% idle for 30 s, with no fault, and gateways waited 8 s. The pause then came on top. It has little but that bucket to give away, and a backlog leaves only as fast as it has room.
- **A stall shrinks every window.** Windows follow what was flushed in the last 4 s, so after a stall of that length all 16 owners start from their burst.
- **Moves are still ordered in a backlog,** and then take 2 to 3 s, as they wait for its bundles.
- **Whether the calm p99 has become worse is open.** It was the higher in 8 of the 9 runs for robots, leaving out only cell E, and in 6 of 9 for gateways. The spread between runs of one build is larger than that difference.
