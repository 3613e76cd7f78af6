# A repeated import with other parts, or after an added column, doubled a streaming table

**Found by** the check of [the first fix](import-run-again.md).

**Cause.** The digest of a load had the split into parts and all options, the table's schema ID among them. Neither says which rows they are.

**Fix.** A plan may have a `fingerprint`, which then is the whole digest. `firth import` makes it from the files' paths, sizes, times and ETags.
Having nodes pick those out of `inputs` would have tied them to one planner's format.

**Test.** `test_the_same_files_are_a_repeat_however_they_are_planned`. **Cost.** One more field in a plan. Files that were copied, touched or joined by another are still a new load.
