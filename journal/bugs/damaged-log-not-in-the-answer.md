# Writes that waited for a damaged log were not told of it

**Found by** the test of the operator's tools, on 0.2.0. They got "has no owner that answers".

**Cause.** An heir only reports damage in a log, and routes did not ask for reports.

**Fix.** A write that has waited in vain gets the object's name. It still waits first, and only an heir knows the name, so other nodes of a cluster of over five give the old answer.

Refusing at once on a report would stop the table for up to 10 s after the restore, as reports only expire.

**Test:** `UnseenDamageStoriesTest.writesThatWaitForADamagedLogAreToldOfIt`.
