# A job that was run again under a new ID added its rows again

**Found by** reading. Over the API any plan could append, and `firth import` could too on a streaming table.

| Option | Verdict |
|---|---|
| Refuse every second load unless told to append | Stops every nightly job of 0.2.0 that adds to a table, and still misses streaming tables |
| Compare pinned inputs alone | Stops nightly jobs whose inputs are shard numbers, or paths that are filled again |
| Compare inputs, options and the rows of each part | Chosen, and then [widened](import-repeat-with-other-parts.md) and [narrowed](import-nightly-job-refused.md) |

**Fix.** Before its commit, an import claims that digest for its table with a conditional put. If another import holds it and is not aborted, the commit is refused unless it says `append`. So of two that race, one passes.

**No fix** is possible for a plan without inputs: a second run and tonight's job then make the same calls. A source that has grown is not seen either, nor a first run that 0.2.0 committed.

**Test.** `CommitChecksTest.aJobThatIsRunAgainUnderANewIdDoesNotAddItsRowsUnasked`. **Cost.** One put for each commit, and one small object that is never deleted. A job that means to repeat itself must say so.
