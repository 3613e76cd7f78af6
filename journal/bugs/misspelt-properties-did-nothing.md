# A misspelt table property was taken, and did nothing

**Found by** the test that ran a fleet by the manual. `firth.retention.days=90` and `firth.latest_by=ts` succeeded, so a user would believe in a retention that never came.

**Cause.** Each reader of properties looked only for its own names.

**Fix.** The catalog has the list of Firth's properties, and refuses to set any other that begins with `firth.`, in any case. The error has the three nearest names. Checking in the command alone would have missed engines, clients and Kafka's topics. One that a table already has may stay or be removed, so that such tables can still be changed.

Nearness is the share of pairs of letters that two names have in common, which takes a few lines and no library.

**Cost.** A program that kept notes of its own under `firth.` must use another prefix. So must a copy of a table's properties that has such a name.

**Test.** `PropertyNamesTest`.
