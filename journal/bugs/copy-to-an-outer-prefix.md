# A copy under an enclosing prefix took writes

**Found by** the test of the operator's tools, on 0.2.0. A cluster was copied from `lake/prod` to `lake`. It showed no damage and took writes, while its tables still named the original's files.

**Cause:** a table counted as a copy only if its location lay outside the root.

**Fix:** the location must be exactly `tables/<uuid>` under the root. Every release has refused any other, so no sound table is affected. It costs nothing.

**Test:** `CopiedTableTest`.
