# A nightly job with the same inputs and counts could not commit

**Found by** the check of [the fix for repeated jobs](import-run-again.md): fixed shard names, one reading for each robot, and 0.2.0's client, which has no `append`.

**Cause.** The digest of a load had nothing of the rows' content.

| Option | Verdict |
|---|---|
| The files' ETags | Never refuses other rows, but misses every repeat on a store whose ETags are not hashes, or if rows come in another order |
| Each file's bounds and nulls, those of floats too | Chosen, since a missed repeat is a wrong answer and a refusal is not |

**Test.** `NightlyJobsTest`. **Cost.** One number in a part's record. A repeat that deals a part's rows to its files in another way is no longer seen, unless it has a `fingerprint`.

## Other rows within the same bounds

These were still refused. A node decodes every page of a client that cannot say `append`, so it now adds up a hash of each value and its column, which depends on neither order nor encoding.
Putting that into the load's digest would miss a repeat whose worker vouches for its pages, as after an upgrade of the client. So a load claims two keys, with and without its values, and passes the second only if both sums are known and differ.

**Tests.** `otherRowsWithinTheSameBoundsAreAdded` and `aRepeatIsSeenThoughOnlyOneOfTheTwoHadItsPagesRead`.

**Open.** A job that reports with `check_pages: false`, as today's Python `write` does, still needs `append` or a `fingerprint` for such rows: `otherRowsWithinTheSameBoundsAreAddedThoughTheirPagesAreNotRead`. So do the same values in other combinations.
