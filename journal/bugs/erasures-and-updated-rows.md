# Erasures mishandled streamed rows that an engine had updated

**Found by** the test of Kafka and followers, in three ways and with no fault. An updated row has two forms: followers get the logged one, and queries the engine's. The condition may match only one. The first two faults came with the [copies for followers](erasure-gave-up-offsets.md), and 0.4.0 has the third.

## Followers skipped rows that the table kept

An engine filled a new column for nine of ten rows, and `consent is null` was erased. A follower then got none of the nine, and no error.

**Cause:** the copies left out each row whose logged form matched, and nothing checked that it had left the table.

**Fix:** if a row is left out and no engine's form of it was erased, the erasure reads the offsets in the engines' remaining files. If it finds that row, or any without an offset, it keeps no copy, and followers get `offset_not_kept`. It cannot keep the logged form, which may hold the erased value.
Giving up without that read would have been cheaper. But it would cost followers their offsets whenever an engine's `DELETE` comes before the erasure of the same rows. A rule for `is null` alone would have missed other updates.

## An earlier erasure shielded a row

An engine set a row's customer, and later deleted it. Someone else was erased, and then that customer. The logged form stayed in a copy.

**Cause:** the first erasure deleted the engine's file, which alone tied the row to the customer.

**Fix:** copies are marked `untraceable` if rows of engines' files go with the same expiry without being erased. The next erasure gives such copies up.

## An update by a delete file escaped

After a merge-on-read `UPDATE` had made a row match, its logged form stayed in a live file, behind a position delete, and reached followers.

**Cause:** that file had no matching row, so it was not rewritten, and the check of logged forms looks only at removed files.

**Fix:** an erasure also rewrites each streamed file in which position deletes hide rows. The existing check then covers it.

## Cost and limits

An erasure may open every large file once more, and rewrites more files of a table with position deletes. Neither was measured. Followers get `offset_not_kept` in more cases.

By reading, thinning might join the versions in which an engine wrote and deleted a row's only matching form, and so shield its logged form. One try did not show that: the erasure gave the offsets up. It is not ruled out.

**Tests:** in `ReplayTest`, `aRowThatMatchesOnlyAsLoggedLeavesNoGap`, `anEarlierErasureDoesNotShieldARowThatWasUpdatedAndDeleted` and `aRowThatWasUpdatedToMatchByADeleteFileIsNotKeptInItsLoggedForm`. `rowsThatAnEngineDeletedFirstAreErasedWithoutLosingTheOthers` guards the ordinary case.
