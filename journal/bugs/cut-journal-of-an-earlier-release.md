# The stand-in deleted what a cut journal of 0.2.0 had lost

Found by the test of the fixes for damage. See also [evidence-of-damage.md](../decisions/evidence-of-damage.md).

**How it showed.** At the first start on a folder of 0.2.0 whose journal was cut in half, the store served without 10 of 20 objects, and deleted their files.

**Cause.** Such a folder has no `confirmed`, so the cut passes for a torn write, and the files for leftovers.

**Fix.** Only the deletion is fixed. A start without `confirmed` notes the highest unnamed file in `inherited`, and no start deletes leftovers up to it. They stay in place, so a good journal that is put back finds them.

**Test.** `JournalDamageTest.theFilesOfAFolderWithNoRecordOfItsJournalsEndOutlastACut`. `aCutIsRefusedThoughNothingRecordsTheJournalsEnd` is expected to fail.

**Cost and limits.** The store still serves without the lost objects. Refusing whenever there are unnamed files would refuse sound folders, since a killed process leaves its spare files behind. Those take room until `inherited` is deleted.
