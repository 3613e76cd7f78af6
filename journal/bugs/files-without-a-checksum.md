# A change to an engine's manifest went unnoticed

**Found by** reading. A test showed it: a metadata file without a checksum was served with a changed property. A manifest list that still parses is worse, since the collector takes what it leaves out for garbage.

**Cause.** Firth keeps its checksums inside its files. It cannot put one into an engine's file, and release 0.1.0 wrote none.

**Fix.** Such a file gets a small object beside it, whose name holds the checksum (`Sidecars`). An engine's commit stores those of its list and its new manifests before the swap. An older file gets one when a node first reads and parses it.
Every read of a file that a head leads to checks it, and a mismatch is damage like any other. The collector deletes the checksums of files that are no longer reached.

| Option | Verdict |
|---|---|
| One object for each file, with the checksum as its content | An engine may write a name again for its next try. That needs a replacement, and a late one would condemn a sound file. |
| A field in the manifest list | Engines drop it when they write the next list |
| Copy engines' manifests into files of our own | The engine's next commit would not find the manifests that it had made |
| Compare ETags | They change when a backup is copied back, and do not change when a disk rots |

Our first version missed the copies that thinning makes of an engine's list. The test of the collector lost a live manifest through one.

**No fix is possible** for a change to an old file before any node of this release has read it. Nothing on the store says what the bytes were, so the changed file is one that its writer could have written.
The test that was expected to fail asked for just that, and now has a node read the file once before the change.
Its first form is kept as `DamagedHeadTest.aChangeToAFileWithoutAChecksumIsNoticedThoughNoNodeHasReadIt`, which is expected to fail.
Engines read manifests from the store themselves, and check nothing. This covers metadata, and not engines' Parquet files.

**Cost**, not measured. An engine's commit waits for one more put after its list, and one after each eight new manifests, and now reads new manifests that add no file. Each read of an engine's file is followed by a second, small one.
Streaming commits and Firth's own files cost nothing more.

**Tests.** `EnginesFilesTest`, `DamagedHeadTest.aChangeToAFileWithoutAChecksumIsNoticed`. `Reachable.checkNothingElseIsLeft` shows that checksums are collected.
