# A drop waited for a dead owner's damaged record

**Found** in the work on drops, and left with a test. A drop must know that the owner can acknowledge nothing more, and looked for its seal only by way of its record.

**Fix.** If the owner does not answer and its record is damaged, the drop seals the log itself. It lists the log from the slot of the latest holdings, and puts a seal at the end.
A log is trimmed only below that slot, so the seal counts if the holdings have not passed it afterwards. A log with a gap [came later](damage-that-refused-its-drop.md).

**Test.** `DropStoriesTest.aTableIsDroppedThoughItsDeadOwnersRecordIsDamaged`.

**Left.** The owner's other tables still wait for the record to be restored.
