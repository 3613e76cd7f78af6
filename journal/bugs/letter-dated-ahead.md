# A letter to a dead node held erasures up after the store's clock went back

**Found by** the test of the core, in 0.4.0 too. A node died with letters on their way to it, and the store's clock was set back ten minutes. An erasure was still `starting` after 240 s, and named no obstacle.

**Cause.** An erasure waits for all letters to go, and unread ones were deleted only by their time on the store.

**Fix.** The sweep, which runs once a minute, also deletes what its last run had listed. The rule by time stays, so that a change of the sweeping node costs no extra minute. It makes no further request.

**Test:** `ErasureStoriesTest.aLetterToADeadNodeThatIsDatedAheadHoldsNoErasureUp`. It first failed for another reason, [the shortened grace period](store-clock-cut-grace.md).
