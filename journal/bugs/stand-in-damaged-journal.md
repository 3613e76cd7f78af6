# The stand-in started on a damaged journal, and deleted what it no longer named

**Found by** the test of the operator's tools, on 0.2.0. One flipped bit in a compacted journal lost all 20 objects. A flipped last frame, a file cut in half and a missing file lost 1, 10 and 20.
Each time the process started without a word and deleted the objects' files, so putting the good journal back did not help.

## Cause

The journal alone had to say where it ended. A broken end is what a crash leaves, so every broken end passed for one. A file whose first frame was broken was not checked at all.
And the files that the index did not name were deleted at once, before anything else had judged the disk.

## Fix

- The number of the last frame is noted in `confirmed`, after the frame's sync and before its answer. A journal that ends earlier is damaged. What lies beyond it was never answered.
- Frames are numbered without a gap, and a compacted copy gives its number only in its last frame. So a copy that is cut between two frames, or a missing file, shows as a gap.
- Replay begins at the newest copy, so older files need not be deleted in order.
- Files that the journal does not name are deleted only once the disk has been accepted, and never if a needed one is missing.

| Option | Verdict |
|---|---|
| Mend only the test `end > 0` | Leaves the last frame, the cut and the missing file |
| Refuse to start if many files are left over | A threshold, and spare files are left over by design |
| Note every file's length | Grows while compactions fail, and is then not replaced atomically |
| Note the number without a sync | Free, but after a power loss it lags, and the lag would pass for a torn end |

A folder of 0.2.0 has no `confirmed`, and gets one at its first start. On that one start a damaged last frame still passes for a torn one.

**Cost:** one more sync for each batch of writes, of 16 bytes in place.

**Tests:** `JournalDamageTest` flips and cuts every frame, and removes every file, of four kinds of journal. All four failed before the fix.
`DiskTest.aTornLastWriteIsDroppedWhereverItWasCut` used to cut a frame that had been answered, which is the very damage. It now also puts `confirmed` back, as a crash would have left it.

**Not done:** the bytes of an object are not checked when it is read. That needs a checksum for each part of a multipart upload, and so a new form of frame, which 0.2.0 would take for a torn end.
