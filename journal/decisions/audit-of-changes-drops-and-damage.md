# The audit of table changes, drops and damage

The audit left out dropped columns, new partition specs, drops without a purge and damaged objects. `--changes` adds a table for each, with draws of its own.

- The new tables have the usual columns and writers, so every earlier check applies to them. Digests leave out the columns that change, and scans record those by field ID.
  What a name means, and when a repeat must pass, is in `audit/definition.py`, which `tests/test_changing_table.py` uses too.
- A change that was not answered with 200 counts as known to the owners only once a later one is. So no check of values rests on a time limit.
- Damage is put with a condition on the ETag. Otherwise the audit could itself undo a commit when it restores a head.

| Run, on three nodes that shared three busy cores | Result |
|---|---|
| The new tables alone, with kills and pauses | Nothing broke |
| The new tables alone, with eight kinds of fault, a storm among them | Nothing broke in 25 changes, 9 drops and 12 damaged objects |
| The whole workload with `--changes`, with a kill, a pause and a drain | Nothing broke. It did not reach an engine's delete. |
| The new tables alone, on release 0.2.0, with kills and pauses | Acknowledged writes lost (157 reports), repeats refused (164), values in other columns (17), unfit writes taken (9), a fit one refused (1) |

The checks of damage, of a drop's files and of partitions did not fail on 0.2.0. Only the planted records of `tests/test_audit_changes.py` show that they can.
Flight and Firth's own clients do not write to these tables, and logs, write IDs and Iceberg's files are not damaged.

## The safeguards' patches

Eleven of the 75 patches in `modules/sim/safeguards.toml` matched no place, or two. Each was fitted to today's code, and the simulation caught each removal by seed 219.
All 75 then compiled. The other 64 were not run again. The new test at once found one more, whose arguments had just been renamed.
