# The Java client missed a restore that brought a dropped table back

**Found by** the test of the clients. A spool wrote to a table, which was backed up, dropped and made again. It wrote to the new one, and a restore brought the old one back. Every flush succeeded, and two acknowledged rows were gone. Python's spool reported it.

**Cause.** The client keeps its latest writes for each table, with a list of the name's earlier tables to ask about. That list was fixed when the entry was made, so the old table's entry had never heard of the new one.

**Fix.** A table's first acknowledgement adds it to the lists of the name's other tables. One entry for each name, as in Python, was not chosen: a Java client may have writers of both tables open, and a late write to the old one would replace the entry.

**Test:** `LostWritesTest.orHasBroughtAnEarlierTableBackInItsPlace`.
