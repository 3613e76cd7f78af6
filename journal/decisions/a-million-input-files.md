# A million input files, from 2,000 workers

**Problem.** A plan's inputs had to fit one request of 32 MiB, which is about 200,000 files. A commit also held every file's name in memory.

## How the inputs get to the store

Only the last was built.

| Option | Verdict |
|---|---|
| A larger request | A node would hold and parse 200 MB at once |
| Amend an open plan, part by part | An import could be open with half its inputs, and a repeated plan could not be compared |
| The planner puts the list on the store | A planner of HTTP alone would need keys for a folder that only nodes write |
| Pages that are named by their digests, and sent before the plan | Chosen. The plan is still one conditional put. |

A node reads each page again when it gets the plan, to find each part's range. The digest is that of the whole array, so a repeat may cut its pages elsewhere, and a plan of one page is stored as before.
A commit keeps only hashes, and 64 ranges of names for each page. It reads one page again to name files in a refusal. With one range a page, `FileRecordsTest` showed that it read runs which it had skipped before.

## What the first run found

`measure/hollow_import.py` with `2000 500 0.05 340 --at-end` failed after nine minutes: workers' reports timed out, although nodes were making 3,490 puts a second.
A report that waits for its files kept its room for parsing, and one import gets 10 MB of that on a node of 2 GB. By our arithmetic 48 reports waited 10 s each, and 600 more queued behind them for longer than a client waits.
Heartbeats queue there too. A report now frees that room once it is parsed. Waiting reports have a limit of their own, and get 429 past it.

We also thought of counting `wait_ms` from a request's arrival, and of having clients do the waiting. With either, a caller in a crowd would seldom be there to hear that its file was refused.

## What an import costs the streams

We expected throttling. A run of 25 TB with each slow ack logged had a p99 of 0.72 s, but no ack over 0.4 s in the 45 s of final reports, while the store refused about 1,900 requests. The slow ones came:

- **In spells while files were written,** when nothing was throttled. The stand-in took a whole core, made a file and two syncs for each object, and shared its disk with other work. It now keeps a hollow object's body in its index.
  The stream was also timed in the Python process that ran 200 workers, and now has its own.
- **During the commit,** 0.4 to 0.9 s. It asked for about 200 listings of 1,000 keys at once, which are parsed on the thread that carries the log's puts. It now has at most 16 in flight.

These three changes were measured only together, and two of them change the measurement rather than the nodes.

## Results

One run each, on six cores of a machine whose load was 30 to 118. Builds and tests shared those cores.

| Run | Time | Ack p99 |
|---|---|---|
| 25 TB, before | Committed 49 s after the last file | 0.72 s |
| 25 TB, after, with its inputs in the plan | 46 s after the last file | 0.42 s, as before the import began |
| A million files | 726 s: plan 19, writing 337, reports 342, commit 28 | 1.10 s: 0.29, 0.64, 1.35 and 0.37 in those phases |

Each file was copied once. Two million puts take 571 s at the store's rate. In the last run the stand-in was itself short of CPU: it counted 3% of its replies in its classes of 256 ms late and more. So that p99 misses our goal of 0.6 s, and does not show whose fault that is.

## Left

- Pages are never deleted, like all inputs before them. A million files leave 100 to 200 MB.
- `firth import` itself was run with 5,000 files in two pages. The million went through the Python client.
- `firth write` does not follow `firth.time.nanos`, as a writer cannot read a table's properties.
