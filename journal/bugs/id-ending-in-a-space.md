# An ID that ended in a space was two IDs

The test of the core sent one write over Flight and again over HTTP, and had its row twice. HTTP trims a header's value.

Every way in now refuses an ID with a space or a control character at either end. Trimming everywhere would make a stored ID and its repeat differ. `written` still answers for such IDs, so a spool can be settled.

Test: `TrueRetriesTest.anIdThatHttpWouldTrimIsRefused`.
