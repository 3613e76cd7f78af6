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
