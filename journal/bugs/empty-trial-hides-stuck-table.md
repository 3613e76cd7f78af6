# An empty trial put hid a stuck table

Found by the test of the fixes for stuck tables. The store refused one table's files but took empty ones, as under a full quota. Writes to another table waited 30 s.

**Cause.** The trial put was empty. It landed, so the table was never set aside.

**Fix.** The trial has 16 KiB. The other table now waits 0.5 s. A trial as large as the stuck file was rejected: on a busy link it would miss its 0.6 s, and a healthy table would be set aside.

**Test.** `RefusedPutsStoriesTest.aTableOverItsQuotaIsSetAside`. Its first form only required that a later write was not acknowledged, and passed without the fix. It now requires the refusal that names the cause.

**Cost and limit.** Each trial sends 16 KiB. A store that takes that much and refuses only larger files still hides the table.
