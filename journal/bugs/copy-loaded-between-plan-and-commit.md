# A copy that was loaded between a plan and its commit was doubled

**Found by** the check of the [importer's fixes](three-commands-knew-a-file-in-three-ways.md). Release 0.6.0 did the same.

**How it showed.** An import is planned. Then `firth write` sends one of its files, or a plain import loads a copy. The first import commits, and the rows are there twice. Hours can lie between a plan and its commit.

**Cause.** Only `--new-files` gave the commit an alias of each file's content to check. And the commit looked only at what imports had left, never at the notes of `firth write`.

**Fix.** A plain import gives that alias too, and a commit into a table that takes streams also looks its aliases up among the notes.

That left races open, which [one claim](../decisions/one-claim-for-a-file.md) has closed.

**Cost.** Such a commit lists the notes once for each page of its inputs. If the table has over 1,000 notes, it also reads up to three objects for each file.

**Test:** `test_import_races.py`.
