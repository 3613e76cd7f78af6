# An engine's expiry was refused while another engine kept committing

**Found by** the test of the fixes for history. Beside one commit a second, six of six expiries got 409 after 15 s. 0.2.0 made each in 1.5 s.

**Cause.** [A commit is tied to the definition that it read](late-commit.md). Each try wrote its roots after that read, which took longer than the other engine's pause.

**Fix.** A commit that was overtaken keeps its roots and the check of its files. It only reads the head, asks whether its sender waits, and is offered again, for 15 s from when they were ready.
The committer still checks that the roots fit. Reading the head again after every preparation would cost each append a trip.

**Test:** `EnginesExpiryTest.itIsMadeThoughAnotherEngineCommitsFasterThanARootIsWritten`.
