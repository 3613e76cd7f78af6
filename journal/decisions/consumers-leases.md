# Letting Spark's and Flink's streams resume

## The problem

A Spark stream that had stopped for 7.5 minutes failed with "Cannot load current offset", and Flink's source likewise. Only 200 versions keep their IDs ([thinning](thinning-history.md)).
The manual's cure was a tag, which has to be set before the crash, with a token that may drop the table.

## Why not every version

We wanted any version of five days to be a start, and read Iceberg's planners to see what that takes.

| Reader | Its place | What it needs in the table's metadata |
|---|---|---|
| Spark (`SyncSparkMicroBatchPlanner`) | A snapshot's ID, and a count of its files | That snapshot, with the same files in the same order, and a child of it among the current ancestors. To repeat a failed batch, the same of the batch's end. |
| Flink (`ContinuousSplitPlannerImpl`) | A snapshot's ID | An ancestor whose parent has that ID |

A snapshot has one parent, so each possible start costs one snapshot in the load. Neither reader sends its place: a poll is a plain `GET` of the table.
Five days at a version in two seconds are 216,000 snapshots. Ours take about 690 bytes each with their log entry, so a load would have 150 MB, and over 50 MB without summaries.
Spark also finds each successor by walking back from the tip, which is quadratic.

## Options

Only the last two were built.

| Option | Verdict |
|---|---|
| Keep every version, and send them all only to readers that ask | A stream asks at every poll |
| Keep the whole run of 200 when a consumer falls silent | 140 kB for each stop, and a job that keeps failing is never silent |
| Let `read` set tags | Each is a commit that rewrites the metadata, and Flink has no hook to send one from |
| Leases in the head | A swap for each poll, in the way of flushes |
| **Keep the versions that a consumer's last polls returned** | A stream that keeps up can be nowhere else. A stock engine can name itself with a `header.` property. |
| **A call that reports a position** | For a stream with limited batches, which stops at snapshots that were never current |

A lease is an object of its own, which only the thinner reads. A poll that finds a new version costs a get and a put, and thinning costs a list and a get for each lease.
A named consumer's poll waits for its put. The thinner reads leases after the history, so it can miss one only if that put outlasts 200 versions. The reader then gets an error, and never a short read.

Iceberg's Java library sends `snapshots=` when it opens a table, and not when it polls. Only polls count. So queries take no lease, and a Spark job that fails at the same batch after each restart keeps its place.
If a later library sends the parameter with polls, `ConsumersTest.aJobThatKeepsRestartingKeepsItsVersion` fails. The library also polls before it commits, so a sink takes a lease that it does not need.

Spark skips compactions at the end of a batch, so its place is the last append before the version that it saw. A lease keeps both.

## Results

`python -m measure.resume 600`, once, on one node with default settings but for a grace period of two minutes. Spark 4.1 stopped at its checkpoint, and a Flink 2.1.1 job with a savepoint, both with Iceberg 1.12.0.

| | Rows at its stop | Versions missed | Rows after resuming |
|---|---|---|---|
| Spark | 696 | 600, with compactions | 11,252 of 11,252, each once |
| Flink | 661 | over 600 | 11,252 of 11,252, each once |

The load then had 284 snapshots in 197 kB. Without leases it has between 200 and about 300.

## What it does not do

- `Trigger.AvailableNow` plans from the stream's very first snapshot at every start. We expired that one, and the stream failed where `Trigger.Once` went on. In a table that is over five days old that snapshot is the root, which is replaced daily.
- A start by time within a gap gets the whole joined snapshot, so also earlier rows. Spark does the same with a snapshot whether it starts there or passes through, so no metadata makes only the first an error.
- A Flink job whose coordinator restarts over 32 times without a checkpoint polls its place out of its lease.
- A lease keeps only snapshots of the main branch.
