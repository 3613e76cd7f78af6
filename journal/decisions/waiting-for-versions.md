# Readers wait for a version

## The problem

`fleet`'s readers polled 300 tables two to eight times a second. Each poll read the head and its mark, and the first of each version on a node read the mark again. That was about 1,300 of 2,100 gets a second, and 9% of the nodes' CPU.
A poll that came just after a commit also raced the committer to raise the mark. In one trace of 40 tables there were 61 puts of marks a second for 39 heads.

## The choice

A load with `If-None-Match` and `Prefer: wait=N` waits. Its node reads the head once, and asks the table's committer for the next. The committer holds that call for up to 1.5 s, and answers with the head itself once it has raised the mark. The clients' `awaitVisible` and `wait_visible` use the same wait.

- **The read comes first.** A load must be no older than its request. A committer cannot know that its head is current, as it may have been paused. But any head that follows one which was read after the request is good enough.
- **The mark comes before the answer,** so the guard is as strong as for a poll, and no reader races it.
- **If the committer fails a call,** its tables are polled every 0.4 s for ten seconds. A paused one is missed within 2 s, which is before its heirs can have made a version.
- **A new committer tells the old one.** Otherwise a node that had handed a light table over would go on saying that there is no news. In case that message is lost, a wait reads the store every 5 s.
- **A plain load skips its second read of the mark** if the first had already reached the head.

The first two rules and the last are in `safeguards.toml`, and each removal was caught. In three seeds of seven the simulation's reader waits.

| Option | Verdict |
|---|---|
| Sleep until the table's next tick, and then poll | No call between nodes, but about three polls for each version, and the race stays |
| The committer only hints, and the node then reads the head | Built first. The read is a trip after the mark, and a node with no head at hand reads twice: 359 reads of heads a second for 193 versions. |
| One subscription for each pair of nodes | Fewer calls, but lists of tables to keep in step. There are now about two calls for each version. |
| The committer's usual call, which pings a quiet peer | It must be answered within 0.7 s, which makes five calls for each version of a quiet table |

Bench's readers wait too, and still ask for the metadata file. A wait on a paused node would hide versions from them, so they also poll other nodes once a version is overdue. **Stock engines do not wait,** and gain only the skipped read.

## What it gained

| Load | Puts a second | Gets a second | Longest to be visible |
|---|---|---|---|
| Simulated `read-tables`: the committer only hints | 5,096 | 5,550 | 9.4 s |
| The same, and it answers with the head | 5,100 | 4,110 | 9.3 s |
| Simulated `unread-tables` | 4,353 | 2,100 | 7.9 s |
| Two real nodes with 50 of `fleet`'s tables | 103 | 59 | 4.4 s |
| `fleet` on six real nodes, beside 0.5.0 | 887, against 799 | 800, against 2,048 | |
| The same on a crowded host, where neither kept up | 856 to 884, against 796 to 813 | 928 to 1,040, against 2,064 to 2,177 | |

The simulated ones include a kill and a pause, and time a row to its commit. With polls, a sixth of `fleet` had made 250 gets a second on one node, and 3,000 tables 15,000.

**So `fleet`'s bill is only 1% below 0.5.0's.** We had expected the race for the mark to explain some of its puts, but they did not fall. The 90 more than in 0.5.0 fit its [smaller segments](bounded-segments.md).

## The aims for puts are missed

The aims were a bill for `fleet` a quarter below 0.5.0's, and under 3,500 puts a second for 3,000 tables, or half of that if a tenth are read. Gets were only a sixth of the bill. A version is still six puts if it is read, and five if not.
None of these was built, and the figures are arithmetic for 830 versions a second.

| Step | All read | A tenth read | Why not |
|---|---|---|---|
| Today | 5,100 | 4,350 | |
| [The metadata file as the mark](cheaper-versions.md#step-1-in-detail) | 4,270 | 4,270 | Its design missed that an engine's search for orphans deletes old metadata files, and with them the evidence. So the mark must still be raised now and then, and the guard would have two forms. It reaches neither aim. |
| One mark for all of a committer's tables, which waiting readers now allow | 4,400 | 3,650 | It gains only where a node commits dozens of tables, so nothing for the fleet on 70 nodes. It adds an object that every load must read, and that must be folded away when its node retires. |
| That, and [the head lists new files](cheap-commits.md#the-head-that-lists-files) | 4,400 | 2,150 | Every user of manifests must first make them real |
| Quiet tables every 5.4 s | 3,450 | 2,950 | It spends 1.8 s of the 10 s, and these tables have under one to spare after a kill |
| A table chooses a version every 15 s | 1,300 | 1,150 | See below |

**Only a longer tick meets the aims.** Any version needs its data file and its head, which are 1,660 puts, and one that an engine opens needs three more.

A property for that looked like one line in `TableFlusher`, and is not. A log is kept from its oldest uncommitted row, so one such table makes every takeover of its node read a log several times as long. Heirs rescue the oldest rows first, and would put that table ahead of those that kept the 10 s. Its waiting rows would also count against the node's windows of rows and of commits, which hold 3 s of work. So a choice made for one table would cost its neighbours their limits, unless its rows leave the log early. That takes one object with the rows of all such tables, which heirs can read.
