# One damaged manifest kept an upgraded table from being loaded

**Found by** the test of the fixes for history, by reading. A unit test then showed it.

**Cause.** A load waits for [the mending](bounds-of-uuids.md), which reads every manifest and failed with the first that it could not. No engine could read other partitions, or roll the table back.

**Fix.** The other manifests are mended, the damage is reported like any other, and the load is answered. The table is not noted as sound, so each load tries the damaged manifest again, and mends it once it is back.
A commit that adds a snapshot is refused until then, as nothing tells which bounds it was planned by.

**Test:** `MendedBoundsTest.aDamagedManifestStopsNoLoadAndIsMendedOnceItIsBack`.
