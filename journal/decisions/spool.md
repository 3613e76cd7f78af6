# A spool on disk in both clients

## The problem

Writes failed after two minutes offline, a writer needed a network to open, and the manual's recipe left the numbering to each robot's team.

## Choices

These were settled by reasoning. The rivals were not built.

| Question | Chosen | Rejected |
|---|---|---|
| IDs | A random name for each run, and the ID stored with the write | A counter on disk, which a lost tail, a restore or a clone gives out again |
| What is stored | Values by name | Encoded rows, which need a schema and so a network |
| Files | Segments that only one run appends to, each with a random marker | SQLite, which Java's client lacks. One file for all runs, which must be cut after a tear |
| Live writes | They follow the backlog. Other writers have their own connections | Newest first, which breaks each key's order |
| A write that is given up | Its session takes nothing more, and a new one starts from the oldest | Going on once the caller is told: a pipelining sender could pass the gap |
| A refusal | Set aside, once a write of no rows shows that the token and the table are well | By its code alone: a wrong token would set the whole backlog aside |
| Compression | Always from a spool, and else a setting. Java has gzip, and Python zstd | A codec as a new dependency |
| Rows that a table adds or rescues | Sent alone, as JSON over HTTP (since [replaced](typed-json.md)) | Doing the node's work again in both clients |

## Faults

`SPOOL_KILLS=300 pytest tests/test_spool_faults.py`, on three nodes, before compression was added. Each program was killed 301 times and confirmed 76,580 writes. The nodes were stopped 15 times.
The last offline run wrote 10,800, which stands for three hours of one a second.

| | There once, in order | Set aside, as meant | Destroyed on the disk by the test, and at most once |
|---|---|---|---|
| Python | 40,289 | 421 | 35,870 |
| Java | 59,510 | 620 | 16,450 |

In another run, each client wrote 19,000 times, and had no network for the first 30 minutes. Both then delivered 18,805 once and in order, and set the 195 bad ones aside.

## Damage at the end of a file

Unreadable bytes with no record after them were taken for a torn write. So damage to a file's last confirmed writes was only logged, and a cut between two records was not seen at all.
Each segment then got a note beside it, `confirmed-NAME`: its confirmed length and a checksum, written after each append's sync. Bytes below that length that are unreadable or missing are set aside, and fail the next `flush`.
The note is not in the segment, where the same cut would take it. Its 12 bytes count toward the spool's limit.

It is not synced, as that would be a second sync for each write. So it may say too little after a power cut, and damage to the writes that it misses still passes for a tear. A segment that is deleted whole is not noticed either.
The note's cost was not measured, and the figures below are from before it.

## Missing files

The notes have since become slots of one file, `index`: each segment's name and confirmed length, in 32 bytes. A listed segment with no file is read as an empty one, so it is reported as a cut is.
The rivals were rejected by reasoning, and not built.

| Option | Why not |
|---|---|
| A gap in the files' numbers | Misses the first and the last. Unsynced deletions leave gaps after a power cut |
| A note without its segment | A cleaner that goes by age, or by name, takes both |
| The first and last number, beside the cursor | A second mechanism beside the notes, and blind to an older copy of a segment with its note |
| A list that is replaced by renaming | Needs free space to delete a segment, and rewrites every name each time |

A slot is synced after its segment's first write, and cleared and synced before the segment is deleted. So no crash leaves a slot without its bytes.
Opening lists any intact records that the index lacks, so losing the index alone costs nothing.
The cursor had to be cleared too: it still pointed to the end of a missing file, so a copy that was put back would have been deleted unsent.
That makes three more syncs for each segment of 4 MiB, and none for each write.

A folder that is emptied, or restored whole with its index, still looks sound. Nothing in it can show otherwise.

## Speed

`measure/spool.py`, two runs, with the client, a node and a store of 50-200 ms on two cores of a busy machine. A live writer to the same bucket took 140-210 ms when calm.

| Write | Client | ms a write | Writes a second, catching up | Live writer's median, ms |
|---|---|---|---|---|
| 100 B | Python | 0.37-0.41 | 142-148 | 961-969 |
| 100 B | Java | 0.30-0.34 | 4,306-4,772 | 170-178 |
| 30 kB | Python | 1.5-1.6 | 407-432 | 189-196 |
| 30 kB | Java | 1.1-1.2 | 329-346 | 155-169 |
| 1 MB | Python | 4.5-5.2 | 42-44 | 170-178 |
| 1 MB | Java | 4.0-4.3 | 22-24 | 181-184 |

The first line was a miss. The wait of about 1 s suggested grants that are not used up and must expire, which was wrong.
A node spends a grant by whole messages, while Python asks by its batches' sizes. Adding the ID's bytes to the ask changed nothing (134-152 a second), and was dropped.

A plain writer was as slow once it compressed, at 6.5 ms a write. That is the nap of a node's I/O thread after a light turn. Each message went to a pool to be expanded, which ended the turn.
Small messages are now expanded in place. 3,000 compressed writes then took 1.5 s instead of 19.8, and through a spool 3.7 s instead of 19.8, nearly all of it for the disk. One run each; the live writer was not timed again.
