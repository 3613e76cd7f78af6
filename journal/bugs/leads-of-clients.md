# What became of the other leads on clients and spools

**Found by** the tests of the clients on 0.4.0, and by reading. The verdicts here are from reading too, unless they name a test.

## A spool goes by names

One write of 4,000 was in two tables, when a table was dropped and made again five times under two spools.

**No fix is possible.** A spool that has sent a write, and has no answer or has not yet recorded one, cannot learn whether the dropped table took it, since a table's IDs go with it. Sending it to the new table may repeat it there. Holding it back may leave a confirmed write in no table. The spool sends it, since the first copy is gone with its table.

Columns are alike. A spool takes writes before it has ever seen its table, so names are all that it has. A former name still finds its column, and a name that has moved to another column fills that one, as it would for any write made then.

## The rest

| Lead | Verdict |
|---|---|
| Damage to a spool's last writes after a power cut is only logged | [Fixed](spool-damage-after-power-cut.md) |
| A client takes a copy of its cluster at a given URL | [No fix is possible](client-accepts-a-copy.md). A copy has another run, so a writer now [asks it for its latest writes](writer-missed-a-restore.md), and gets `conflict` if they are missing |
| A held file's refusals come back after their files were deleted | They are now [gaps](spool-held-file-resent.md) |
| A spool that was filled under the wrong name cannot send with a robot's token | Nothing is lost: `flush` fails, and `refused()` gives the rows. New IDs could double a write that another token has sent |
| A rescued row without a key gets `python` from the default ID | As the manual says: a missing key is taken from the ID |
| A Java map with two keys that encode alike is refused, though the table rescues bad rows | It stays refused, with a clear message. Typed JSON, by which misfits reach a node, refuses it too |
| Python's import refuses a column that was dropped since its plan | [Still so](python-import-refused-a-planned-name.md). Nothing is written |
| `firth write --writer` fails if it starts amid a doubling, and cannot resume after a column is dropped | Not tried again. Both were seen once, as refusals that add no rows |
| One Arrow row with a dictionary of 40 MB gets `too_large` | Reproduced, and meant: a dictionary counts toward a write's size. Sending only the used entries worked, and was taken out again, as `test_a_dictionary_counts_toward_a_writes_size` requires the refusal. A spool sets such a write aside |
