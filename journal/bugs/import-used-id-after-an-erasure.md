# After an erasure, a used ID passed other inputs as "already closed"

**Found by** the test of the [fix for erased paths](erased-value-in-an-inputs-path.md). `--replace` under a used `--id` exited with 0 and replaced nothing, though its inputs differed.

**Cause.** With the list of inputs gone, the planner asked only whether the table had had the files. A part of the import's files passed, and so did another import's, also with `--append`.

**Fix.** A plan's options keep a digest of its paths, which must match too. A replacement's digest also covers the files' versions. Other jobs' digests do not, since a refused repeat of a mended import would lead its user to append the rows again.

**Cost.** After an erasure, a true repeat of a replacement is refused if its inputs were mended, or if an earlier release planned it. It runs under a new ID. Other plans of earlier releases are still judged by the table alone.

**Test:** `test_a_used_id_refuses_other_inputs_after_an_erasure`.
