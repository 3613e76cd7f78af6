# After a power cut, damage to a spool's last writes was only logged

**Found by** reading, and listed in the manual of 0.4.0.

**Cause:** the index tells damage from an unfinished write by each segment's confirmed length, and only a segment's first length was synced.

**Fix:** `write` syncs the index too before it returns, in both languages. One sync cannot do: a mark that is synced with the record may reach the disk without it, and would then raise a false alarm for a write that was never confirmed.

**Cost:** a second sync for each write. In three runs of 1,000 appends of 200 bytes, on a busy virtual disk with ext4, Python's took 190 to 282 µs before and 374 to 500 µs after.
If the index cannot be written, the write still succeeds, since its record is safe and will be sent.

**Test:** `test_the_last_record_is_missed_even_after_a_power_cut`, which keeps of the index only what was synced. Java's sync has no test, and no real power cut was tried.
