# Clients through cuts, from their record

Since the [last record](bundles-under-faults.md), a silent call is sent again through the store, and failover has changed. Rules for senders, spools and erasure are new.
Do the promises hold on real processes, above all while nodes are cut from each other?

**No row was lost, doubled, altered, reordered or committed in part.** Two kinds of refusal misled, and both time limits were missed.
The recorder and its checker extend the earlier ones. They were written from the manual, and are not in the repository.

## What was checked

| Promise | Check |
|---|---|
| P1 | How long after its acknowledgement a load still lacked a write. For light tables, the time of the first snapshot that has it. Both are lower bounds. |
| P2, W2 | Acknowledged writes are there once and unaltered. An ID has one set of rows. True repeats are duplicates, and none with one changed value is acknowledged. |
| P3 | Acknowledged offsets are the table's, and have no gaps. Each key is in its bucket, and in the order of the write, of the stream and of real time. |
| P4 | A committed import is whole in every version that has it, and an aborted one is absent. |
| P5 | Loads never go back. No snapshot holds part of a write or loses a row. Each is a cut in time, within 1 s of `firth.complete-through-ms`. |
| P6 | The time from a write's first try to its acknowledgement. No offset is used twice. |
| W1, W3, rescue | Refused writes are absent, and good ones are not refused. Columns, `_rescued` and `_bad_row` together give back every value sent. |
| Spool | Once `write` has returned, the rows arrive once and in order, though the writer is killed every 4 to 25 s. |
| Erasure | Matching rows from before the command leave the current version. Other rows stay, as do those sent after its first step. |

## Method

Four or five nodes and a store at 50 to 200 ms ran on six cores of a shared 32-core machine. Every link between them passed a relay, which could hold its bytes and deliver them later.

- **Tables:** 4, 17 and 1,024 buckets, with and without `firth.min-owners`. Some had their rules for senders changed every few seconds, which is far more often than a user would.
- **Writers:** HTTP in three formats with gzip and zstd, tried on another node after 3 s of silence; rivals for one ID; pipelined Flight; both clients and both spools. Writes had 1 to 1,500 rows of uneven keys.
- **Cuts:** splits, one-way cuts, a ring, all nodes apart, and cuts from the store, for 0.5 to 27 s. Single connections were also held while new ones worked, so that their calls came late.
- **Other faults:** pauses of 0.7 to 9 s, kills of one to all nodes, a drain, lost replies, and slow or late log puts. A *storm* is 45 s of overlapping cuts, pauses and kills.
- **Beside them:** doublings; added, renamed and widened columns; erasures; and imports with doubled workers and a commit racing an abort.
- **Reading:** PyIceberg scanned each table and read every snapshot's manifests, and pyarrow read their files. Light tables' earlier snapshots were judged by `firth.offsets` alone.

The checker named five planted errors: a lost, a doubled and an altered row, two swapped offsets, and a file missing from one snapshot. None was planted for spools, imports or erasure.

## Results

A round is one fault or a combination. Times leave out spans when every node was down. *Busy* is the share of the six cores in use, and *load* is the whole machine's.

| Run | Build | Aim | Rounds | Writes stored | Longest wait | Longest invisible | Busy | Load |
|---|---|---|---|---|---|---|---|---|
| 1 | 81ed8755 | Short cuts and pauses | 7 | 8,136 | **15.5 s** | 7.1 s | 85–94% | 100–109 |
| 2 | b387b7c2 | Erasures, imports, mixed faults | 9 | 6,152 | 11.1 s | 6.0 s | 44–98% | 29–80 |
| 3 | 2bb4e202 | 300 light tables | 7 | 11,621 | 10.2 s | 7.2 s | 62–84% | 42–76 |
| 4 | b962d943 | Late calls, storms | 4 | 10,954 | **33.0 s** | 7.3 s | 38–69% | 14–38 |
| 5 | 7daad8ac | Long cuts | 5 | 9,830 | **19.5 s** | 7.8 s | 38–65% | 16–64 |
| 6 | d2e7e3d7 | Cuts with kills | 6 | 7,498 | 14.5 s | 6.2 s | 34–88% | 24–31 |
| 7 | 75da0b82 | Clients' rows that do not fit | 6 | 6,707 | **88.3 s** | 5.0 s | 63–96% | 29–45 |
| 8 | 75da0b82 | Spools in a storm | 2 | 4,722 | **33.8 s** | 6.3 s | 73% | 35–38 |
| 9 | c1090fdb | 200 light tables, and one of 1,024 buckets | 4 | 5,860 | **16.8 s** | **10.1 s** | 76–86% | 40–54 |
| 10 | c1090fdb | Up to 45% of log requests slowed by seconds | 7 | 12,765 | 27.5 s | 11.2 s | 41–84% | 15–25 |
| 11 | c8d530bd | Mixed | 4 | 7,650 | **28.1 s** | 6.7 s | 53–83% | 43–74 |

Run 10's store was slower than the limits assume. Of 91,895 writes, 50,672 had several keys and 13,608 were confirmed by a spool. There were 11,076 snapshots, 14,113 duplicates,
9,383 refusals with `id_reused`, 1,884 repeats with one changed value, 97 kills of spooled writers, 73 imports and 4 erasures.

A test without faults, at b387b7c2, repeated HTTP and Flight writes after random changes of rules, columns, partitions and buckets, drops and swapped names among them.
All 3,170 repeats were duplicates, and all 576 altered ones were refused.

## Findings

None was fixed as part of this work.

**Both clients fail a true repeat with `invalid`** if its rows were rescued and the table's rules have since gone back to `refuse`. The Java spool then sets a stored write aside as refused.
No fault is needed. The client refuses the rows by itself, without having a node compare them. HTTP and Flight answer that it is a duplicate. Seen at 75da0b82.

**One try got a final 400, and an earlier try then landed,** for two writes, in runs 5 and 11. `firth.bad-rows` became `rescue` while the earlier try was held up. The rows are there once.
A refusal does not use up an ID, so it says nothing of tries that are still under way.

**A client sends only 3 to 5 writes a second that do not fit.** The manual says that each takes a round trip. Without faults, 100 writes of one row took 0.8 s in Python and 0.6 s in Java, and with one rescued field 18.6 s and 34.8 s.
That backlog is run 7's wait. In run 8, a spool needed over 100 s to drain.

| Limit | Case | Longest | Likely cause, not confirmed |
|---|---|---|---|
| 10 s | Two of five nodes paused, with 200 tables (run 9) | 10.1 s, one write | It was still uncommitted when the first pause came, 3.6 s after its acknowledgement |
| 15 s | Short cuts in a row, and no kill or pause (runs 1, 4, 9) | 18.3 s on mostly idle cores | A client's writes wait behind each other through several cuts. In runs 1 and 9, short cuts also got nodes frozen |
| 15 s | A split, and then a kill (run 5) | 17.8 s | The dead node's only friend was frozen too, and takeovers waited for bundles' outcomes |
| 15 s | Tables whose rules keep changing, amid cuts (runs 4, 5, 11) | 19.5 s; 28.1 s on cold nodes, 12 s of it before any cut | Adding a column, or comparing a used ID under earlier rules, takes several rounds in turn |
| 15 s | Storms (runs 4, 8) | 33.8 s | Many handoffs in a row |

In run 4, the table of four buckets, which mostly had one owner, had no late write.

Three erasures that met failures stayed in `starting` for 81 to 143 s, where the manual said seconds. That step waits for all logs and letters to be deleted.

## Left out

Erasures were followed only until the current version was clean, not until the bytes had left the store. Not tried: cuts between clients and nodes, power loss under a spool,
protobuf, TLS and tokens, wrong clocks, damaged objects, upgrades, and loads of more than a few hundred writes a second.
