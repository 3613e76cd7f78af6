# A map in a large page crashed an import

**Found by** the check of the clients' fixes. `firth import` ended with an `IllegalAccessError` on a sound map whose string keys lay in a page that is decoded in a temporary file. Nothing was lost.

**Cause:** the new [check for a key that comes twice](map-with-a-key-twice.md) gave Parquet's XxHash a mapped buffer, which it reads through a class that the JVM does not export.

**Fix:** keys are copied to the heap in pieces of at most 64 KiB, and those are hashed. Nothing else uses that hash.

**Cost:** one copy of each key.

**Test:** `DistinctKeysTest`.
