# A slow part of the store is sent less

## The problem

One slow machine of the store ended [three of seven runs on 70 machines](../runs/cells-on-separate-machines.md). No trial had confirmed why, as the simulation's slow keys had no queue: a copy cost them nothing.

Two scenarios now have one. A cell of 13 nodes takes 300 MB/s, half from gateways, on 16 store processes. In `slow-process` one answers in 1 to 2 s. In `starved-process` it has the CPU for about half of its load, and all that it is sent queues.

| A minute of trouble, before any change | MB/s | Longest wait | Slowest row | Healthy nodes deposed | Gets a node and second |
|---|---|---|---|---|---|
| Slow | 298, but 58 in the worst 10 s | 31 s | 13.8 s | 2 | 66 |
| Starved | **6** | 90 s, then given up | 69.5 s | 9 | 100 |

So the account was right. The backlog also outlasted the trouble by over a minute.

## The decision

The store's client notes each request that is still out after 0.65 s, **while one that was sent later has been answered.** That marks its process as slow for 5 s, and further signs add up to 30 s. A node that is paused or cut off marks nothing, since none of its requests is overtaken. At most a quarter of the processes count.

Only the stand-in says which process holds a key. On any other store the mark is of the key alone. The log then finds its slow slots by reading ahead, [as before](slow-keys.md), and a file finds out by being late.

| What met the slow part | Before | Now |
|---|---|---|
| A late request | Up to eleven copies | No copy, but one every 3 s if it is small |
| A log's slot | Probes, and a filler if the probe took 0.7 s. Once relieved, the process passed its probes and got the rows again. | A filler for as long as the mark lasts, with no probe |
| A data file | A new name after 3.5 s, for 32 MB | Its first name avoids the process. A new one follows after 1.6 s. |
| The read of its own record, beside each segment and flush | Waited for | The log stands in: its last segment shows the disk, and a new one shows that there is no seal |
| A heartbeat | The node stopped acknowledging, sent up to 30 reads, and rejoined | It goes on while other requests are answered. Heirs that find the key slow too leave it alone. |
| A stuck put | The node gave way if its witnesses were well | They must also read that key promptly |

Flushes now save up 64 MB of copies, since 24 could not pay for one file. On 70 machines, single uploads had taken 9 s. The price is up to 128 MB of useless copies on a link that suddenly fills, where one upload then took 12.6 s.

No stored format changed, nor did the fence. The seal stops acknowledgements, and the record never did.

## What each step gained

`starved-process`, with 30 s of trouble from the second row on. Each took 294 to 305 MB/s. Other work landed between the rows, so the last is not this work's alone.

| Step | Seeds | Longest wait, s | Slowest row, s | Deposed |
|---|---|---|---|---|
| Marks, fillers, names, no copies, witnesses, and 4 s more for a slow record | 0 | 11.5 | 10.3 | 0 |
| A trial: a one-byte read before each large copy | 0, 1 | 18.7, 10.0 | 10.9, 7.4 | 1, 0 |
| Without that trial, and no limit for a slow record | 0 to 2 | 10.7, 6.6, 10.3 | 9.0, 8.0, 7.7 | 0 |
| A bound, not a design: no large copy ever goes to that process | 0 to 2 | 9.1, 5.7, 6.3 | 6.9, 6.2, 6.8 | 0 |
| A trial: none while two requests to it are overdue (6f69db13, reverted) | 0 to 2 | 7.6, 8.0, 9.0 | 7.6, 7.9, 8.3 | 0 |
| Without that. Files take a new name sooner, and small clusters [do not gather](group-commit.md). | 0 to 2 | **5.5, 4.4, 3.7** | **6.8, 5.9, 4.8** | 0 |

The first row's parts were not measured apart. What remains is the onset: in the two seconds before the marks, that process was sent 175 MB, a third of it copies, and logs wait until that has drained. The first trial would also have delayed every cure of S3's slow tail by a trip. The second gained no more than the seeds differ.

| At the end, three seeds | MB/s | Longest wait, s | Slowest row, s |
|---|---|---|---|
| `slow-process` | 291 to 304 of 300 | 3.9, 5.1, 4.8 | 6.0, 6.9, 6.0 |
| `slow-keys`, where clients know no layout | 41 of 41 | 3.8, 4.5, 2.8 | 9.3, 8.7, 9.2 |

## Real processes

Four nodes, 16 store processes and bench shared four cores that were 80 to 99% busy, at 26 to 42 MB/s. One process was held back for 40 s. Each run was made once.

| That process | Build | Ack p99, longest | Slowest row | Gets a second |
|---|---|---|---|---|
| Runs for 30 ms in every 480 | Before | 2.2, 3.6 s | 4.8 s | 93 |
| | After | 1.5, 2.2 s | 4.0 s | 62 |
| Has 60% of its usual CPU, which is 2 ms in every 100 | Before | 43, 47 s | 43 s | 184 |
| | After | **45, 49 s** | **46 s** | 190 |

**The second is a miss.** With so small a quota the process's own witness timed out, and it took next to no writes for the whole 40 s. Three like runs, at 35 to 40% of its CPU, missed too. A filler must land, so a log cannot pass a part that takes no writes, and after 30 s its node rejoins. Four cores cannot load a process enough to starve it without stopping it, so the collapse in between is shown only in the simulation.

Only [a second key for each slot](slow-keys.md#two-keys-for-each-slot-not-built) would get past that, and end the onset's wait too. It changes the fence and the stored format, and two keys are both slow for one slot in 256 with 16 processes. A table whose head lies there would still stop.

## What went wrong

- The last segment stood in for the record only if it was under 0.7 s old. A lull then fell back on the slow record, which made the next lull. It now only has to be newer than the last heartbeat.
- To save reads, the check for a lost part of the store made one read where it had made several. One chance failure then excused a stuck log for good, and a seed missed the 10 s. The reads are back, with a longer pause after a process that is known to be slow.
- In the scenario `slow-keys` the slow keys ignore the layout that clients now trusted, and the median rose to 2.1 s. That scenario now hides the layout. A store that tells a layout, and is slow across it, would fare as badly.
