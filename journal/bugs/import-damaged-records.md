# An import's damaged records were not named, or could not be given up

**Found by** the test of the operator's tools, on 0.4.0. The lost amendment was found by reading.

| How it showed | Cause | Fix |
|---|---|---|
| With a corrupt plan, a new table's name stayed reserved for good, and no import could be listed | An abort needed the plan to find the table | It searches the heads for the import's mark. A listing leaves the import out. |
| With corrupt inputs, every new import of the same files failed | Inputs are named by their digest, and were put only if absent | A plan replaces inputs that differ from their name |
| A lost record of loaded files, or a lost plan, was not in `firth status` | Nothing reported them | They are reported |
| After a lost amendment, workers were given the plan's old inputs | Its absence meant that there was none | An object under `imports/amended/` vouches for it |

Noting the table in the import's pending marker would save the search, but not for imports that earlier releases opened.

**Cost:** one more read for each attempt, beside the others, and one more put for an amendment. An import that is aborted without its plan leaves its files, and one of its table's 256 marks.

**Tests:** the last three in `LostRecordsTest`. Five of their six cases failed without the fixes.

## Records that were cut short

**Found by** the fourth test of the operator's tools. A record that had lost its end had lost its checksum too, so only the parser failed, and named no object. The list of all imports then got 503.

**Fix.** Every record of an import, and that of loaded files, is parsed with its key, and a failure is damage. The list leaves out only that import. It costs nothing.

**Test:** `DamagedPlansTest.aRecordThatIsCutShortIsNamedAndStopsNoList`, whose five cases fail without the fix.

## A run that no head knows

The same test gave up a table's head while a nightly import was open. The job made the table again, and failed for good once its count of imports reached that run's ID, which had parts but no outcome.

**Fix.** A job that recurs passes over such an ID, as it does over a closed one. Its table's record decides which files are new, so no row is doubled.

That run first waits two minutes, since the client retries any damage. We learned so when a test on a real node ran out of time, and replaced it with one that has a shorter patience.

**Test:** `LostRunTest`.
