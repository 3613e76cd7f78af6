# `firth mark-restored` could record nothing

**Found by** the check of the [fix that left all recording to the nodes](restores-had-three-clocks.md), which brought it in. 0.6.0 held.

**How it showed.** A backup was copied into place, and the first node recorded the restore and died, as its port was taken. The disks were snapshotted then. Later that snapshot was restored and marked, as the manual says. The command succeeded, but the nodes kept the old epoch, and a Kafka consumer skipped five of ten new rows. With tokens, there would have been no hold either.

**Cause.** A node recorded a restore only if none of the disagreeing objects under `starts/` was named in a record. They are deleted once a node has joined, so the dead node's were still there, and hid the mark. While the command wrote its own record, that rule had never met a mark.

**Fix.** One object that no record names is enough. Nodes that start together still agree: they list the same objects, or fewer once those are being deleted.

**Cost.** None. A node of 0.6.0 that starts first on such a store still overlooks the mark.

**Test:** `CopyCheckTest.aMarkCountsBesideTheSignsOfAnEarlierRestore`.
