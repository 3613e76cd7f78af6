# Moves, upgrades, renames and imports, where they meet other features

All on four shared cores, so no time limit was judged on real processes.

| What was run | Result |
|---|---|
| 1,982 simulated bursts on 5 to 12 nodes: moves every 40 to 400 ms, held puts, crashes, drains, pauses, doublings, writes of many keys, producers and followers. Over half added drops, imports and two releases. The writes then stopped, and nothing was healed for 30 s or more. | No violation or stall. Four more seeds failed because the harness had left its writers running. |
| Two rolling upgrades of five real nodes, beside a doubling, an erasure and renames. Then 19 drains, most with a kill, a pause or a doubling at most a second later. | Eleven tables and five followers were exact and in order. |
| Nine tables with streams, Trino's deletes and updates, changes of schema and spec, doublings and erasures, against a model | [A follower got rows twice](../bugs/follower-got-rows-twice-across-schemas.md). In two runs, a rescued row held the erasure up as documented, so the model did not apply. |
| Renames and views with tokens, purges, erasure, and restores from before and after an upgrade | Nothing wrong, but an import's bad rows cannot be read after a rename. The manual now says so. |
| Imports that add and widen columns, beside streams, retries, rescues and an erasure | [Three faults](../bugs/added-columns-lacked-the-guards.md) |
| An erasure in a table that rescues fields | [It left the value](../bugs/erasure-passed-over-rescued-fields.md) |
| `--include` and `--exclude` | [`**` needed a folder](../bugs/import-patterns-missed-paths.md) |
| 66 ways to save one CSV file, into a table that adds columns | No misreading. A spreadsheet's serial dates become a `long` column. |

Retention beside position deletes, and Spark, were not tried.
