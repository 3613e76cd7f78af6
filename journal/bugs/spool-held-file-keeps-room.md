# A held spool file kept a full disk full

**Found by** the test of the spool's fixes, before 0.5.0. A spool filled a disk of 3 MB offline, and its last 13 or 14 writes had a misspelt column. All good rows arrived, but every later `write` failed with "No space left on device", in both languages and after restarts.

**Cause:** a [held file](spool-refusal-on-full-disk.md) is cut only after its last refused write. The acknowledged bytes before that stay, so there is never room to set the write aside.

## Fix

The acknowledged stretches of a held file are [marked as gaps](spool-held-file-resent.md). When the file leaves the queue, its held writes are moved to the front, and it is cut behind them. That overwrites only bytes which the file already has.

Writes are copied only into a gap that holds them whole, behind its header. The header is replaced once they are synced, and their old place becomes a gap after that. So a power cut can leave a write twice, or tear a header, but never takes a write's last copy.

| Option | Verdict |
|---|---|
| Move the held writes to the front | Built. It was rejected at first, since a write could overlap its new place, and could replace a file in `refused/` that is named by the same offset. Those names now end in the write's checksum |
| Punch holes in the file | Neither language's standard library has the call |
| Hold no files | The disk stays as full, and the good rows stay unsent too |

The first version left a moved write's old place readable if the next write did not fit into the gap, and so sent it twice. A test of random runs caught that before it landed.

**Cost:** three syncs for each gap that is filled, during which `write` waits. A gap that is smaller than the write behind it stays, and so do gaps that come to under a sixteenth of the file. A file system that copies on write may refuse even these overwrites when it is full, as it may those of the index. That was not tried.

**Tests:** `test_the_room_before_a_held_record_is_freed` and its twin in `SpoolTest`, which were expected to fail. `test_no_power_cut_destroys_a_held_record_that_is_being_moved` tears the file before each sync; Java has no such test. Also `SpoolTest.runsOnAFullDiskKeepExactlyWhatIsUnsent`.
