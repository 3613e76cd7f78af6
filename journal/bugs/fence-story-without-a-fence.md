# The story of the fence sometimes had no fence

**Found by** `BundleRacesStoriesTest.aPartThatArrivesAfterTheFenceIsNotLogged`, when other changes shifted its first seed. It failed in 3 seeds of 40.

**Cause:** the story froze the coordinator before that had logged its bundle's begin note, and relied on the heirs being slow to notice. In the trace they sealed the log 1 ms before the note. With no open bundle they fenced nobody, so the owner logged the late part. A bundle without its note can never commit, so that is safe.

**Fix:** the story now freezes the coordinator once the note is on the store. Its faults, seeds and assertions are the same, and it passes 40 seeds.
