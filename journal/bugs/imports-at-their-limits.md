# Imports stalled with many parts, or after many nights

**Found by** the test of the operator's tools, with no fault, on a store of 50 to 200 ms.

| Case | What happened | Cause | Fix |
|---|---|---|---|
| Two imports of 10,000 parts, with 200 Python workers | At 55% they stopped for good: 4 further parts in 203 s, and 1.1 million gets | A worker asks for the status before each part, and a status read every part's record. Those were remembered up to 8 MiB, and a scan in order defeats such a cache entirely once it is a little too small. Callers that timed out asked again. | `Tallies` keeps the six numbers of each part that a status needs, and callers share a scan. |
| A rollback of a table with 365 imports | The next job timed out after 182 s | The record of loaded files was rebuilt one import after another, in six trips each | Plans are read 64 at a time, and their files are stored as one run. |
| `firth import list` with 7,200 imports in a day | It timed out, and slowed later lists for a minute | Tries that had been given up went on, and each retry queued behind them | A list stops when its caller has gone, and the command waits a minute for its first try. |

**Options for the first.** A larger cache only moves the cliff. Shared scans alone end the collapse, but a node would still read 10,000 records every few seconds. Past 100,000 parts in use, that is what remains.

**Measured** in `ManyImportsTest`, whose three tests fail without their fixes. Ninety statuses of three full imports took 94,140 requests, and now take about 31,000, of which 30,000 are the first reading. The rebuild took 261 s of simulated time, and now takes under 30.

**On real processes,** rerun by the test of this fix, once each:

| Case | Before | With the fixes above |
|---|---|---|
| 400 further parts, with both imports at 60% | 4 in 203 s, with 1.1 million gets | All in 34 s, with 28,388 gets. No worker failed. |
| The job after the rollback | Timed out after 182 s | Done in 28 s |
| The list of 7,200 | Timed out after 125 s, and the next list of one took 42 s | **Still timed out,** after 121 s. The next list took 2 s. |

The list's test had covered only the queue. One list alone needed more than its minute, at about seven trips for each import and 64 imports at a time, and the second try began afresh on another node. The 64 are there to bound the memory of plans, which are one trip of the seven. So the other trips now go 256 at a time, and the list took 28 s. `aColdNodeListsImportsAtAPaceOfTheLongestListInAMinute` took 13.9 s for 1,000 imports without that, and is allowed 6. A longer timeout was the other option, but the command would then never leave a paused node.

**Cost.** Up to 10 MB of heap. A long list makes four times as many requests at once.

## Not fixed

- **Imports that name files and commit to one table together go one in 1.7 s,** and all others start again. Of 120, a third gave up after two minutes, and stayed open. Turns on each node would end the retries, but not raise the pace: waiting commits must be folded into one next record. `theJobsOfABackfillCommitTogether` is expected to fail.
- A rebuild still reads the outcome of every import that the cluster has had, 64 at a time.
