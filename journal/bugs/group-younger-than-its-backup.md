# A group that was younger than the backup skipped rows

**Found by** the test of the operator's tools. A member with `auto.offset.reset=latest` stayed open across a restore that removed its group. It joined again, was told of no offset, and skipped the rows that were written meanwhile.

**Fix.** A heartbeat or commit that claims a generation, in a restored cluster and a group that nobody has joined since, is from before the restore. The group notes that in its record, and for five minutes gives the first row for any partition without an offset. That reuses the rule for partitions that a doubling adds, so 0.6.0 obeys it too.

| Option, by reasoning | Verdict |
|---|---|
| Give such a group the backup's ends | The first plan. It skips rows for a group that began at `earliest` and had not got that far, and a node is not told which kind it has. |
| Answer "no offset", and let the next search for `latest` give the backup's end | Exact for both kinds. But that request names no group, and the same call gives programs their lag. |
| Take every group that appears soon after a restore for a lost one | It also covers the case below, but gives really new groups a table's whole history |
| The first row, for groups that show an old member | Chosen |

**Cost.** Such a group reads all that the table has kept, also rows from before it began.

**Left open.** A member that has restarted, or whose client has ended its session by itself in a long outage, sends the same bytes as a member of a new group. The store has no trace of it either. The manual tells operators to set such groups' offsets.

**Tests:** `CommittedOffsetsTest.aGroupThatTheBackupLacksReadsFromTheStartIfAnOldMemberShowsUp`, and `aGroupThatTheBackupLacksSkipsNoRowThoughItsMembersHaveRestarted`, which is expected to fail.
