# Repeating Python's `write` spoiled a part

**Found by** the test of bulk imports, in 0.2.0. The second form was found by reading while fixing the first.

**How it showed.** A `write` that was repeated with its attempt after the commit returned true, and left a file of 498,607 bytes where the manifest had 297,642. Spark could not read the table.
And a `write` that was repeated after a failure, with the same generator, reported only the rows that were left in it, or none.

**Cause.** Every call on an attempt used the same names, and uploaded before it asked. Nothing knew that an iterator had been read from.

**Fix.** Each call has names of its own, and writes nothing if the part is won. It then returns false, as it does for any call whose rows are not the ones taken.
Returning true would need proof that the rows are the same, and naming files by their content would need a local copy of each.
The client remembers the iterators that a failed call has read from, and refuses them. [A new iterator over a half-read source](import-python-rest-of-source.md) came later.

**Tests.** `test_import_python_faults.py`. **Cost.** None.
