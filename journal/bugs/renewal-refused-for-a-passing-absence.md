# An import's commit was refused for a file that was absent for a moment

**Found by** a seed of the simulation. The commit of an old import copies its files again. The store lost one just then, and it was put back before the node looked at the part. The commit was refused as `invalid`, with "it changed while it was being checked", and a client does not try that again.

**Cause:** after a failed copy the node checks the part, to name a file that is gone. If the part was whole, it passed on the copy's own refusal, which is meant for a worker's file.

**Fix:** a failed copy of a part that is whole is `unavailable`.

**Test:** `OrphanSearchTest.aFileThatIsAbsentOnlyForAMomentHasTheCommitTriedAgain`.
