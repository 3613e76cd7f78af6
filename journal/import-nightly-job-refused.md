# A nightly job with the same inputs and counts could not commit

**Found by** the check of [the fix for repeated jobs](import-run-again.md): fixed shard names, one reading for each robot, and 0.2.0's client, which has no `append`.

**Cause.** The digest of a load had nothing of the rows' content.

| Option | Verdict |
|---|---|
| The files' ETags | Never refuses other rows, but misses every repeat on a store whose ETags are not hashes, or if rows come in another order |
| Each file's bounds and nulls, those of floats too | Chosen, since a missed repeat is a wrong answer and a refusal is not |

**Test.** `NightlyJobsTest`. **Cost.** One number in a part's record. A repeat that deals a part's rows to its files in another way is no longer seen, unless it has a `fingerprint`.

**Open.** Other rows with the same inputs, counts and bounds in every column need `append` or a `fingerprint`: `otherRowsWithinTheSameBoundsAreAdded`. Columns in lists and maps have no bounds.
