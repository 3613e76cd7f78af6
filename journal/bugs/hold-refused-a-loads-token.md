# After a restore, the new admin's Spark could not commit

**Found by** the check of the [narrowed token](loads-gave-the-callers-token-away.md), which brought it in. 0.6.0 held.

**How it showed.** While a restore's hold lasted, Spark with a new admin's token could query a table. Its `INSERT` and `DELETE` failed with "admits no clients yet", which asks for the very token that it had.

**Cause.** The hold lets in only tokens for all tables, and a load's token is for one.

| Option, by reasoning | Verdict |
|---|---|
| A claim that marks a load's token, which the hold lets in | Nodes of 0.6.0 would refuse it, and the hold would get a second door |
| Give the caller's own token during a hold | That is the leak which was just closed |
| **Give loads no token during a hold** | Chosen. The library then sends the catalog's. |

**Cost.** Until the hold is lifted, Spark is judged as one without a `token`, so a delete of fresh rows may be refused.

**Also tried,** with Spark 4.1 on a secured cluster, under a token of the cluster's and one of another issuer's: a streaming read, `DELETE`, `INSERT OVERWRITE`, `CREATE` and `REPLACE TABLE AS`, a rename, latest rows, a metadata table, and a purge. All worked, and a node of 0.6.0 took both kinds of narrowed token.

**Test:** `TokensTest.aRestoresHoldAdmitsOnlyNodesAndTheClustersAdminsWithLaterTokens`.
