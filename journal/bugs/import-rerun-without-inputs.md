# A custom import that was run again under a new ID doubled its rows

**Found by** [using imports](../runs/imports-as-a-user.md).

**Cause:** a table guards against a rerun by remembering a plan's files, inputs or fingerprint. A plan with none of them passed by default, unless an import had made the table. A plan that mixed absolute and relative paths was guarded only by the former.

**Fix.** A plan with neither inputs nor a fingerprint is treated as one with `append: false`, so it adds only to a table that has not been loaded. The refusal leaves the import open, and it can be committed with `append`.
Any plan that relies on its inputs is refused if it mixes files with other bare texts, as plans for new files already were. Plans of earlier releases keep their rule.

The first attempt remembered all such plans as one made-up file. It would have refused less, but gave each of their commits a record of loaded files to write, so the existing check was used instead.

**Cost:** jobs that load a table repeatedly without inputs must say `append`. So must the simulation's planner and the audit's.

**Tests:** `LoadedFilesTest.aPlanThatNamesNothingIsRepeatedOnlyOnRequest`, `noPlanThatReliesOnItsInputsMayMixInARelativePath` and `aPlanOfAnEarlierReleaseKeepsItsDefaults`.

## An open plan of 0.4.0 could not be sent again

The second test of the operator's tools found that this fix refused such a plan with mixed inputs when its job repeated it. Mending the paths would have made it another plan, so the job could not resume.

The inputs were checked before the node looked for a stored plan. Now only inputs that are about to be stored are held to the rule, in a new plan or an amendment. That takes no further request. `LoadedFilesTest.anEarlierReleasesPlanWithMixedInputsCanBeSentAgain` fails without the fix.
