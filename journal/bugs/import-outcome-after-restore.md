# After a restore, a committed import's files were deleted

**Found by** the test of the operator's tools, in 0.2.0.

**How it showed.** A backup with an open import was copied back over a store in which it had been aborted since. The import was committed, and a grace period later it was "aborted" and its files were gone.

**Cause.** The old outcome outlived the restore. The commit lost its put to it without comparing the two, and cleared the head's mark. The collector believed the outcome.

**Fix.** The head is the authority, so its closed mark replaces an outcome that differs, before the mark is cleared. Nodes remember outcomes, so none may be read while the head has a mark. The list of imports did that to save a read, and no longer does.

**Test.** `CommitChecksTest.anOutcomeThatARestoredHeadHasUndoneDeletesNothing`.

**Cost.** The list reads a head for each import that it shows. This does not make a restore over newer objects safe in general: an import that began after the backup still has its outcome.
