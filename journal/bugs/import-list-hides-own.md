# A token's list of imports lacked its own

**Found by** the test of the guards, in 0.2.0. **How it showed.** After others had planned five imports, `GET /api/imports?limit=5` gave a token none, and `"more": true`.

**Cause.** The newest were chosen before they were filtered. **Fix.** Plans are read in order until enough are visible, and `more` counts only those.

**Test.** `CommitChecksTest.aListHasTheCallersImportsHoweverManyOthersAreNewer`. **Cost.** A token that sees few imports makes the node read all recent plans, which it then remembers.
