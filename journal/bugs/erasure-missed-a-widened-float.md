# An erasure missed its row after a float was widened

**Found by** the test of upkeep, erasure and engines, on 0.4.0. `lat=52.2` was started, the column became a `double`, and the erasure ended with the row still there.

**Cause:** the value is stored as text, and was parsed again by the newest type. The float nearest to 52.2 is not the double nearest to it.

**Fix:** a term records `of_float`. Integers and decimals mean the same after a widening, so they need nothing.
The condition's digest leaves the new field out. Otherwise a repeated request would count as another condition after an upgrade or a widening.

Matching both numbers would need no new field, but would erase rows that were not named.

**Cost:** one optional field. An erasure that 0.4.0 began lacks it, and goes by the newest type as before.

**Test:** `ForeignFileErasureTest.aConditionKeepsItsMeaningWhenItsColumnsAreWidened`.
