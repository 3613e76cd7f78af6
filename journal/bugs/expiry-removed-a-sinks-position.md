# An engine's expiry removed a sink's position

**Found by** [a run with real engines](../runs/engines-with-load-tokens.md). After Spark's `expire_snapshots` with `retain_last => 1`, a restarted sink wrote its last batch again, with a row that had been erased. We had let that stand, as it happens on any table. But in a streaming table a sink's commit is almost never among the latest.

**Cause.** A sink looks for its last commit among the ancestors' summaries. Firth's own expiry keeps that commit, and an erasure repeats its summary. An engine's expiry did neither.

| Option | Verdict |
|---|---|
| Refuse the expiry | It would always be refused beside a sink |
| Keep the snapshot | The engine has asked for its files to go, and its own clean-up may delete them |
| **Repeat the summary in an empty version, in the same swap** | Chosen. It is the erasure's code. |

**Cost.** One empty version for each such writer. A commit that both expires and moves `main` carries nothing, as its manifests are not read.

**Test.** `ErasureTest.sinksFindTheirLastCommitsAfterAnEnginesExpiry`.
