# A rerun of `firth write` doubled its rows

**Found by** the test of retries, on 0.4.0. A log was written with `--writer robot-17`, the robot sent a write as `robot-17:1`, and a rerun added all 20,000 rows again.

**Cause:** the command took any used ID `NAME:n` for a run of 0.2.0, changed to those IDs, and never looked for its own `NAME/files:n`.

**Fix.** The code for 0.2.0's IDs is deleted. Looking for the new IDs first would have fixed the rerun, but a first run would still have taken the robot's IDs for itself.

**Cost:** files that 0.2.0 or earlier wrote are added again if the command is run on them again. It asks for half as many IDs.

**Test:** `test_a_repeat_adds_nothing_beside_a_program_of_the_same_name`, which replaces the test of the deleted code.
