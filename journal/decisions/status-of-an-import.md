# An import's status says how far it is

**Problem.** The list showed an aborted import with all its parts, since it read no parts for closed ones. A failed import looked as if it were running, since only its worker knew of the failure.

| Option for progress | Verdict |
|---|---|
| Count the parts that are won | With 200 workers and a part each, it shows nothing until the end. Kept for workers that say nothing. |
| A key for each tenth of a part, so that a listing tells all | 18,000 keys for 2,000 parts, and no speed |
| One note for each worker, written over every few seconds | Chosen. A status lists them, reads 32, and takes the rest to be alike. |

A failure is noted for its part, so it stays in view while other workers go on, and goes when the part is won. Nodes note the reports and commits that they refuse, so a worker with only HTTP gets a reason shown too.
No decision depends on a note. A killed worker leaves none, and its import shows as idle after 30 s.

**Cost.** One more listing for each status, and a put every 5 s for each worker of `firth import`. **Test.** `ActivityTest`.
