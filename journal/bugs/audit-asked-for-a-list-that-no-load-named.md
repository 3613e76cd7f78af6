# The audit asked for a manifest list that the load did not name

**Found by** a short run of the audit on a busy machine. It reported R3: a manifest list was gone 8.1 s after a load, with a grace of 10 s.

**Cause.** The fault was the audit's. Thinning had given version 5 a new manifest list. The load named the new one, and the old one had
last been named about 15 s before it was missed. The audit kept the files of a version under its number, so it held those of whichever list it had
finished reading last. `tests/test_audit.py` could fail now and then in this way.

**Fix.** The files are kept under the list's path, and the second look asks for those of the lists that its load names. No limit has changed.
The old way could also miss the loss of the new list.

**Test.** `tests/test_audit_versions.py`. Both of its cases fail without the fix.
