# Python writes hung, or queued until they failed

Found by the test of the clients.

- A callback's `sys.exit()`, or an exception of the token function while an answer was handled, ended the writer's thread. The whole loop is now guarded, and a callback's exit is logged.
- A forked child has no such thread. Its use of the parent's writer now raises, and its `close` does nothing.
- Each change of Arrow schema waited for earlier writes and opened a stream, about 0.5 s, so 234 of 400 small writes timed out. `firth-arrow/1` now takes a new schema between any two writes.
  Casting null columns in the client would have mended only the case that was found. This client needs nodes of this release.
- A dictionary entry that did not fit ended a Flight stream, even if no row used it. It is now noted, and refuses only the rows that have it.

Tests: `test_python_endings.py`, and `test_a_category_that_does_not_fit_refuses_only_a_row_that_has_it`.
