# Python's `write` still took the rest of a source for a part

**Found by** the test of the import fixes. **How it showed.** Repeated with an iterable over a cursor, or a new generator around one, it committed 2 of 4 rows. A reader that a successful write had used up committed none in the next import.

**Cause.** [The guard](import-python-write-repeated.md) knew only iterators, by identity, and only after a failure.

**Fix.** The process remembers, for each part whose write has failed, the first row and the number of rows read. Another source must start alike and go as far, unless `expected_rows` is given. An iterator is refused after any write, and an iterable if it has become empty.
Refusing every iterable the second time would have broken those that open their file afresh.

Lists and frames were at first exempt, so `list(cursor)` after a failure still passed. They are now compared too.

**No fix** is possible for a retry in another process, or a rest that starts with an equal row and is long enough: `write` is handed exactly what a correct program with that shorter part would hand it. Only `expected_rows` tells these.

**Tests.** `test_import_python_faults.py`. **Cost.** A retry whose rows come in another order needs `expected_rows`.
