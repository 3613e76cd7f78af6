# A consumer skipped rows after a head was given up

**Found by** the test of the operator's tools, in 0.4.0 too. After the manual's "Giving up a lost head", the table was made again. A Kafka consumer that kept its own offset got 60 of its 100 rows, and no error.

**Cause.** A drop leaves [the next table's origin](../decisions/offsets-of-a-reused-name.md) in the head. The head that the operator writes has none, so the new table began at offset 0.

**Fix.** Without a recorded drop, a table begins at the name's generation times 10^10. That is 0 for a new name, and 10^14 for the manual's head. The manual already has the generation doubled for a second loss, which now doubles the origin.

**Not chosen.** An origin in the manual's JSON would be a third number to get right, and would miss the heads that were written by the earlier manual.

**Cost.** Such a table's offsets have fifteen digits. They are exact in JavaScript until one name has been given up eight times.

**Test:** `CommitTest.aTableStartsAboveAllEarlierOnesEachTimeThatItsHeadIsGivenUp`.
