# The manual's way back to 0.4.0 left a store that it could not open

**Found by** the test of the operator's tools, in 2 of 2 runs. After a restore of a backup of 0.4.0 with tokens, no node of 0.4.0 started: "access is corrupt".

**Cause.** The manual's restore includes `firth mark-restored`, which adds [a hold](restore-revived-revoked-tokens.md) to `access`. Release 0.4.0 cannot parse that kind of rule.

**Fix,** in the manual only. The way back now leaves out that command. In the tester's control run without it, the nodes started. There is no automated test.

**Cost.** Such a restore lacks what the mark gives, as every restore of 0.4.0 did.
