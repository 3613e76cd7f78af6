# A group that was younger than the backup skipped rows

**Found by** the test of the operator's tools. A member with `auto.offset.reset=latest` stayed open across a restore that removed its group. It joined again, was told of no offset, and skipped the rows that were written meanwhile.

**First fix.** A heartbeat or commit that claimed a generation, in a group that nobody had joined since the restore, marked the group for five minutes. But a member that has restarted, or whose client has ended its session in a long outage, sends the same bytes as a member of a new group, and the store has no trace of it. Those still skipped.

**Fix.** Since nothing tells the two apart, both get the safe answer. For seven days after a restore, any group gets the first row wherever it has no offset, with or without members. A table that a group has in the backup, or begins in that week, is stored with 0 `partitions`, so its quiet partitions are read from the start at any later time. That reuses the rule for partitions that a doubling adds, so 0.6.0 obeys it too. The mark and its detection are deleted.

| Option, by reasoning | Verdict |
|---|---|
| Give such a group the backup's ends | It skips rows for a group that began at `earliest`, or was rewound, and had not got that far. A node is not told which kind it has. |
| Answer "no offset", and let the next search for `latest` give the backup's end | That request names no group, and the same call gives programs their lag |
| The first row, for groups that show an old member | The first fix. It misses restarted members. |
| The first row for every group, for ever | It never skips, but one restore would end `latest` in that cluster for good |
| The same for a week | Chosen. Kafka itself forgets the offsets of a group that has had no members for a week, so its users do not count on more. |

**A second cause.** "The first row" was the partition's first offset. In any table that is older than its history, that row has expired. The fetch got `OFFSET_OUT_OF_RANGE`, and `latest` then jumped to the end after all. In a restored cluster, a fetch of an expired first offset now gets a gap up to the earliest row that is kept.

**Cost.** A really new group that starts in that week reads all that the table has kept, unless its offsets are reset first. A consumer that stands at a partition's very first offset in a restored cluster gets no error when that row expires.

**What remains.** A lost group that first shows up over a week after the restore starts by its own setting. No rule can give it its rows and also give a new group `latest`.

**Tests:** `CommittedOffsetsTest.aGroupThatTheBackupLacksSkipsNoRowThoughItsMembersHaveRestarted` and the two after it, and with Kafka's own consumer, `RestoreTest.aGroupThatTheBackupLacksSkipsNoRowThatIsKept`.
