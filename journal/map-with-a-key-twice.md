# A map with one key twice was taken from Arrow

**Found by** the test of the clients, on 0.2.0. PyIceberg then read both entries, and `firth scan` only the last.

**Cause:** only the JSON parser looked, and it compared the names as they were spelt.

**Fix:** the check is in `RowChecker`, where every way in ends, on the keys' encoded bytes. It sorts hashes, so it takes 8 bytes a key. Rows that are in a log already are not checked again.

**Cost:** a hash and a sort for each map of two or more entries.

**Test:** `NestedColumnsTest.aMapWithAKeyTwiceIsRefused`.
