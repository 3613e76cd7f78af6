# Changes and erasures escaped the audit log

**Found by** the test of the guards, on 0.4.0, in two forms.

- A commit with a Latin-1 byte, or a byte after its JSON, and a create with `"stage-create": "True"`, were made and not logged. **Cause:** the log parsed each body a second time, by other rules than the catalog.
- An erasure whose request got 503 was carried out and not logged. **Cause:** only successes were logged. So it was with revocations, rates and added columns.

Reading showed a third: a node that died between a change and its answer logged nothing.

## Fix

The handler that has parsed and allowed a request tells `Audit` what it is about to change. That is logged at once as `begun`, and again with the outcome. `AuditedCalls` and its second parser are gone, as are four callers' own rules for outcomes.
A commit must now be valid UTF-8 with nothing after its JSON. Before, a bad byte was stored as U+FFFD.

Giving the log the catalog's parser was not built. It would have parsed large bodies twice, and left the third form.

**Cost:** two lines for each change, and for each that an allowed token tried in vain.

**Tests:** `test_a_change_is_logged_before_it_is_made_and_with_its_outcome`, which fails on 0.4.0. The erasure's 503 was run again on real processes, and has no test of its own.

## Two leads on text in logs

A signed token with a line break in a table's pattern could forge a line of the log, and is now refused (`SecurityTest`). A refused table's name carried control characters into `/metrics`, and now has `?` for them (`WriteStatsTest`).
