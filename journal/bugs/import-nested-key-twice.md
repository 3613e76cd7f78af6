# Imports took a map with one nested key twice

**Found by** reading, and shown with `firth import` and with a report to a node.

**Cause.** Keys were compared within one chunk, and a struct or a list as a key lies in several, or in several values of one. The comparison also began anew with each window that a node read, so a map that spanned two could hide a plain key twice.

**Fix.** `MapKeyCheck` lasts for a row group. Each of a key's chunks adds its values and levels to a hash for each key, and the last compares them within each map.

**Tests.** `ChunkDecoderTest`, and `tests/test_import_nested_values.py`.

**Cost.** Up to 16 bytes for each entry of a row group's maps, if their keys have several leaves. A node refuses a row group for which that is over an eighth of its heap. Keys that are themselves maps count as equal only in the same order.
