# Trash from after a backup deleted the restored version's files

**Found by** the second test of the operator's tools, on 0.2.0. A backup was copied back, deleting nothing, so a later `.trash` list stayed. Once the head's counter had passed the list's, the current version's data files were deleted.

**Cause.** A shortcut: a list's files were checked again only if an engine had committed since, as nothing else could bring a file back. A restore can.

**Fix.** The shortcut is gone. Such a file may still go sooner than a grace period after the restored table itself lets go of it, since the old list is already due.

**Test:** `DeletersTest.trashThatIsLeftFromAfterABackupSparesTheRestoredVersion`.
