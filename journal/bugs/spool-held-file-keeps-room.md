# A held spool file keeps a full disk full (open)

**Found by** the test of the spool's fixes, before 0.5.0. A spool filled a disk of 3 MB offline, and its last 13 or 14 writes had a misspelt column. All good rows arrived, but every later `write` failed with "No space left on device", in both languages and after restarts.

**Cause:** a [held file](spool-refusal-on-full-disk.md) is cut only after its last refused write. The acknowledged bytes before that stay, so there is never room to set the write aside.

**Not fixed.** Nothing is lost, but someone must free other room on the disk.

| Option, from reading alone | Verdict |
|---|---|
| Move the held writes to the front of their file | A power cut can destroy a write that overlaps its new place. Files in `refused/` are named by offset, so a moved write could replace another |
| Punch holes in the file | Neither language's standard library has the call |
| Hold no files | The disk stays as full, and the good rows stay unsent too |

**Tests:** `test_the_room_before_a_held_record_is_freed` and its twin in `SpoolTest` are expected to fail.
