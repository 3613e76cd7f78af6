# The audit and the benchmark excused a version that said it was no cut

Found by reading, once [versions waited for every bucket](version-is-not-a-cut.md). Both checkers still passed a version that said `firth.cut=false`, and did not look for later writes in it.
Now that is a breach of P5 in itself, and the version is held to its time as well. Both make their own tables, so neither meets a state that release 0.2.0 left.

**Tests.** Two planted violations in `test_audit_checks.py`, and `CheckerTest.aVersionThatSaysItIsNoCutBreaksThePromiseWhateverItHolds`.
They replace the cases that required the excuse. The record in `test_audit_doublings.py` had relied on it, and now states true times.
