# A map with one key twice was taken from Arrow

**Found by** the test of the clients, on 0.2.0. PyIceberg then read both entries, and `firth scan` only the last.

**Cause:** only the JSON parser looked, and it compared the names as they were spelt.

**Fix:** the check is in `RowChecker`, where every way in ends, on the keys' encoded bytes. It sorts hashes, so it takes 8 bytes a key. Rows that are in a log already are not checked again.

**Cost:** a hash and a sort for each map of two or more entries.

**Test:** `NestedColumnsTest.aMapWithAKeyTwiceIsRefused`.

## Imports

The second test of the clients found that imports still took such a map, since their files never pass `RowChecker`.
Now `ChunkDecoder` compares the keys wherever a column is decoded, in `firth import` and on a node. `BulkImport.write` vouches for its own pages, so it checks by itself.

A map may have 4,194,304 entries, which bounds the check at 32 MiB. Strings are compared by a 64-bit hash. Keys that are themselves structs, lists or maps span several columns, and only Python checks those.

Tests: `test_a_map_with_a_key_twice_is_refused`, `test_a_map_with_a_key_twice_is_not_imported`.
