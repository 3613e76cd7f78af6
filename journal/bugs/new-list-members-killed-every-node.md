# New members of a list's struct made an acknowledged row too large to flush

**Found by** the test of the largest data that the manual allows. Rows with 3,000,000 items were acknowledged, and before their flush a write of 2 kB added 150 members to the items' struct. Every node ran out of memory, also after a restart.

**Cause:** a row's nested values are checked under its own schema, and were written under the current one, with a level in each new column for each item. A page ends only with a row. Many narrow rows and thousands of new top-level columns had the same fault, in time if not in memory.

| Option | Verdict |
|---|---|
| Write the new members as runs of nulls | Not built. The file would be small, but its row would have 450,000,000 levels for every reader, and with 30,000 members no flush would end. |
| Always write a share under its own schema | Not built. Old and new firmware side by side would double every flush's files. |
| Refuse the change of schema while such rows wait | Not built. An heir could not tell, and logs already hold such rows. |
| Keep a share's own schema if the current one would add over 8,388,608 nulls to it | Chosen |

**Fix:** `Stretches`. Followers join the files whose offsets interleave and take them to have one schema, as 0.6.0's do. So each stretch of a bucket's offsets gets files of its own.

**A wrong guess:** no flushed file can have a schema from before its table took streams, so writes in one were at first refused. But a table's first schema is usually such a one, and `TicketTest` showed that clients name it. Its rows now keep the first streaming schema, and are refused only if a nested column had gained members by then.

**Cost:** shares in an earlier schema are walked once more, if they could reach the bound. Thousands of shares that are each just under it would still make one slow flush.

**Tests:** `SwollenFilesTest.rowsKeepTheirSchemaIfNewMembersWouldGiveThemTooManyNulls` and `manyRowsKeepTheirSchemaIfTheTableHasBecomeFarWider`, which failed without the fix, and `test_extreme_tables.py`.
