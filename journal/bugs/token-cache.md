# The cache of tokens ran a node out of memory

**Found by** the test of the guards, on 0.2.0. 40,000 robots each made one request, with a token that lists 300 tables. A node of 2g exited after about 32,000.

**Cause:** the cache held 65,536 headers and their parsed lists, whatever their size.

**Fix:** `VerifiedTokens` is emptied at 24 MiB. Equal lists of tables are one object, since each open connection keeps its caller too, and no bound on the cache would reach those.

**Cost:** with such tokens the cache holds about 3,000, and the others are verified again at each HTTP request.

**Test:** `GateMemoryTest`.
