# Followers were stuck, or started over, though the backup had all that they had read

**Found by** the test of the clients, in two forms.

**An undone doubling.** A follower had heard of four buckets, and read no row since the backup, which had two. It got `not_found` for ever. Its stamp changes only with an offset, so nothing showed the restore.
Now a position with more buckets than its table, and a stamp from before a restore, gets the usual `conflict` with the position to go on from.

**One backup, restored twice.** A follower read five of the backup's rows in between, and was then sent to offset 0. Its stamp named the first restore's epoch, of which the second knows nothing.

The first idea was to let it keep its older stamp. That is wrong: the stamp's heartbeat would vouch for rows that were read after it, and a still older backup would pass. So the stamp has a new heartbeat, and names the first epoch that had every row which the follower has read. That needs all its offsets, so a read of one bucket keeps the current epoch. The form is unchanged, and 0.6.0 reads it rightly.

**Tests:** `RestoredFollowersTest.soAreThoseThatBroughtNoRow`, `StampsTest.aStampNamesTheFirstEpochThatHadAllThatWasRead`.
