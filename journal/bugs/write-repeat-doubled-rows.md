# A repeat of `firth write` doubled rows

The test of the clients added a column between two runs with one `--writer`, and 10,282 of 220,000 rows were written again. Writes were cut by encoded size, so every cut moved and the last ID was new.
The second test gave the same files in another order, and got 49,917 rows for 30,000: an ID is known only to the buckets that it went to.

Cuts now weigh the values, which no change of the table alters. And the command first asks which IDs the table has. It sends a share that could add rows only after all that the earlier run wrote up to there has proved a duplicate.
My first version checked only the writes before, which the other order passed: its very first write went to another bucket.

New cuts under the old IDs would have refused every repeat of a run of 0.2.0. So they have IDs of their own, `NAME/files:N`, and a table that has `NAME:N` gets the old cuts. Those still fail after a change of width, but add nothing.

It costs two requests for each bucket and thousand writes. A write has at most 8,192 rows, so narrow rows take more writes.

The first pass also missed three things: it ignored the partition spec (88,711 rows of a refused file were written), a column that is only in a folder's name, and former names.
A file that was replaced between the passes was sent cut at its old size. Every read is now followed by a check of the file's version, which on a store is one more request for each 16 MB.

Tests: `test_write_command.py`, `ReplacedInputTest`.
