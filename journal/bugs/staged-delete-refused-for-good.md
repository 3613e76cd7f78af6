# A staged delete got 400 where a retry would have worked

**Found by** reading the [mending of bounds](old-branches-mended.md), and shown with Iceberg's Java library.

**How it showed.** In a table of an earlier release, a delete was staged on the mended version while another engine rolled back or published a branch. It was told to "commit the rollback first", which was not its own.
Being overtaken by the mending itself, the first guess, already gave 409.

**Cause.** A staged write states no requirement, and moving a branch takes no number. So the first check that it failed was the one against a rollback and a delete in one commit.

**Fix.** A commit that moves no branch has not brought the old version back, so it gets 409, and the engine plans it again.

**Test.** `MendedBoundsTest.aStagedDeleteThatIsOvertakenIsPlannedAgain`.
