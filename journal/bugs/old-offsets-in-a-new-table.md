# Consumers went on in a new table at the dropped one's offsets

**Found by** the test of Kafka and followers, with no fault. A table was dropped and made again, and then:

- Every member of a group went on at its old offset. One never got the first 100 of 300 rows, and the others got 200 twice.
- A consumer with `assign()` committed its old offset, which was stored for the new table. After a restart it got 50 of 150 rows.
- A member that had never read the old table was evicted at its first commit, and read its rows twice.
- A consumer in no group skipped 10 of 20 rows in silence.

**Cause:** both tables had the same offsets, and a client sends nothing that tells them apart. The coordinator guessed, by evicting members when a lookup found a new UUID.

**Fix:** [the new table starts above the old one's offsets](../decisions/offsets-of-a-reused-name.md), where the options and the cost are. A fetch of an old offset gets `OFFSET_OUT_OF_RANGE`, and [a commit fails](commit-of-an-old-offset-threw.md). The eviction is gone.

That left [one way to get rows twice](member-read-a-new-table-twice.md).

**Tests:** `ReusedNameTest` has Java's clients, and `test_members_read_all_of_a_table_that_is_made_again` has librdkafka, each under both protocols. `CommittedOffsetsTest.aTableThatIsMadeAgainTakesNoOffsetOfTheOldOne` covers commits.
