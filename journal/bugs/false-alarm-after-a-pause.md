# An owner that woke from a pause called a sound store damaged

**Found by** the check of clients' records, on 0.2.0. It missed packs that had been collected since it was replaced, which paged the operator.

**Cause.** A missing pack counted as damage whoever owned the bucket.

**Fix.** The node reads its own record after the pack, and reports only if that is still live. The table so stops one trip later.

**Test:** `DamagedPackTest.aNodeThatHasBeenReplacedMissesItsPacksInSilence`.
