# A write refused a year that followers print

**Found by** the fourth test of the clients. Arrow stored the year 59009, and followers printed `+59009-…`, but a JSON write refused that text. The manual says that followers get the JSON that writes take. 0.4.0 has the fault too.

**Cause:** the fast parser of ISO 8601 took only years of four digits.

**Fix:** text that begins with a sign goes to the JDK's parser of dates. A value that its column cannot hold stays bad. A retry of a write in which 0.4.0 rescued such a row is compared as that release read it.

**Cost:** one more comparison for each date, which was not measured.

**Test:** `IsoTimesTest`, whose first case fails without the fix.
