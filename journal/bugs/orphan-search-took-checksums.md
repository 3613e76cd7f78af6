# An engine's search for orphans would delete the checksums of its files

**Found by** reading. Spark's `remove_orphan_files` deletes whatever the metadata does not name, and so the [checksums](files-without-a-checksum.md) under `meta/`. A node would then have vouched for whatever the file held at its next read.

**Fix.** Their names start with an underscore, which that search passes over. No release has written the old names.

The search also deletes `announced-revision`, `orphan-search.json` and the collector's notes. The first two are written anew, and the notes name only garbage.

**Test.** `test_sparks_search_for_orphans_spares_checkpoints_checksums_and_an_open_import`.
