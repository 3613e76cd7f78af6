# A restore could get a lower epoch than the one that it undid

**Found by** the test of the operator's tools, in three forms.

- A backup lay on a standby store while the first store was restored, and was then lost. A consumer's offset was beyond the standby's end, and it skipped all rows up to its next fetch. Every clock was right.
- `firth mark-restored` ran on a machine whose clock was ten minutes fast, with the same result at the next restore.
- That command was interrupted between its record and its hold. Nodes took the record to mean that all was done, and a revoked token wrote.

A fourth: after going back to 0.5.0 with the newer command, the next upgrade shifted offsets that had run unshifted, and consumers read everything again.

**Cause.** There were two recorders, a starting node and the command, which took their steps in different orders. They dated a restore by the time of the copy or by the operator's machine. Neither is the moment at which offsets are given out again.

**Fix.** Only a starting node records, in `RestoreRecorder`. The command only puts a pair under `starts/` that disagrees, so its clock does not count, and half of its work is the same as none. The epoch is the store's time of one object that every node which sees the copy puts under the same name.

| Way to agree on the time, all by reasoning | Verdict |
|---|---|
| Each node's own clock, and a put-if-absent under the copy's time as the key | It also agrees with a 0.6.0 node that starts at the same instant. But the key would no longer give the epoch, which is all that is left of a corrupt record. |
| The later of the store's and the node's clock | It survives a store's clock that is set back, but one fast node then spoils every later restore |
| One object's modification time | Chosen. A node that comes after the object is deleted would get another time, so it reads the restores after the time, and finds the record. |

**A store's clock that is set back** still gives a lower epoch. No answer to a Fetch can move a consumer down, so it [gets an error](positions-that-a-restore-could-not-place.md) where it used to skip. One with a leader epoch is cut back to the earliest row.

**Cost.** A put and a list more when a node starts on a copy. After the command, the nodes wait a second time for a running cluster's heartbeats, 5.5 s. An admin's new token must be made after the nodes have started. Nodes of 0.6.0 and of this release that start on a copy within one trip to the store of each other can record two epochs, so the manual says to start one first.

**Not fixable:** a store that 0.6.0's command has marked and 0.5.0 has then run on. Nothing in it says so.

**Tests:** `CopyCheckTest`, and `RestoreSeedsTest`.

## Changed fault tests, as judged by a second reader

| Test | Was the old one wrong? | As strict? |
|---|---|---|
| `test_backup.py`, "again before any takeover" | Its set-up was: it used the command to leave a record, which the command no longer writes | Yes. It ignores the node's exit status, but still requires two records, and a real node is closer to the fault. |
| `CopyCheckTest`, a marked copy | It described the old split of the work. The command made the hold then, and the node does now. | Yes: one record and one hold, now over two starts |
| `CopyCheckTest`, a running node | Yes. One heartbeat is also what a node gives that wakes and exits. | Not quite: its loop allowed a start to wait for any number of heartbeats. It now allows four. |

The new rule for marks also [had a hole](mark-beside-a-recorded-restore.md).
