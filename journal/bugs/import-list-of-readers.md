# A repeated `write` of a list of readers won its part with no rows

**Found by** the test of the clients. The store answered 503, the worker repeated the call with the same list of CSV readers, and the import committed 1,000 of 3,000 rows.

**Cause.** Any list counted as being in memory, whatever it held.

**Fix.** A reader is refused once a `write` has read from it, wherever it is found. A list counts as in memory only if all its items are frames, so others get the checks of a source that can be read once.

**Test.** `test_what_a_failed_write_left_of_an_iterator_is_refused[readers]`.
