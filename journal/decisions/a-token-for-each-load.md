# A commit names its load by a token

**Problem.** Iceberg's Java library applies an overwrite's filter to the version that it finds at its commit, and does not say which version it read. Firth guessed that from scan reports, and [two kinds of overwrite](../bugs/overwrites-that-look-like-deletes.md) sent the very requests of a `TRUNCATE` or a `DELETE`. They removed the rows that arrived while they ran.

**What we had missed.** A load's answer may have a `token` in its `config`. The library sends it with that table object's reports and commits, and keeps it when it refreshes the table. So the token can name the load and its version (`LoadToken`).

## Measured

Spark 4.1.2 with Iceberg 1.12.0 ran ten statements through a relay, which committed a row just before each one's commit. One run each, with Spark's cache off and on, gave the same results.

| Statement | 0.5.0 | With the token |
|---|---|---|
| An empty overwrite, in SQL or from a frame | **Row lost** | Commits, and the row stays |
| An overwrite | Refused | Refused |
| That, beside `SELECT *, _file` or `EXPLAIN DELETE` | **Row lost** | Refused |
| `DELETE`, `UPDATE`, `MERGE` | Commits, and the row stays | The same |
| `TRUNCATE`, `DELETE` of a partition | Commits, and takes the row | Commits, and the row stays |

Beside a steady stream, on a store that took 50 to 200 ms, Spark then ran `TRUNCATE`, a `DELETE` of the partition and a `DELETE` of whole files, six times each. All 18 committed, and none left a row that a query had shown before it.

## Choices

| Question | Options | Chosen |
|---|---|---|
| What is the token? | A new signed JWT, or a prefix on the caller's own | The prefix. Nodes take it off and verify the rest, so rights, expiry and revocation cannot differ, also for another issuer's tokens. A false prefix gains nothing that an admin lacks. Later, what follows the prefix became [a token for that table alone](../bugs/loads-gave-the-callers-token-away.md). |
| What of a `delete` that would take later files? | Refuse it, or leave those files | Leave them (`Rebase`). On a busy table a refusal would [never end](../bugs/refused-deletes.md). It is still refused if a later file is not a plain arrival, as after a compaction. |
| Whose deletes? | Everyone's, or Spark's | Spark's. A program may keep one table object for days, and its delete must not silently spare all later rows. |
| One token for each version, or each load? | | Each load. The library reuses a table's client after a 304, so such loads get no ETag. That costs an admin's Spark the whole metadata with each statement. |

**A wrong guess: that the token replaces all reports.** A frame that is cached through one load and written through a later one passes the rule, and loses the rows between them. 0.5.0 refused that, so the application's oldest scan remains, now as a limit and not as a proof. It is lifted for a load that has itself scanned `_file`. What went is the list of scans that vouched for any commit of their application, the test for whole rows, and the test of Spark's version.

Pauses of compaction now belong to loads too. So one statement's commit no longer exposes another, and an append no longer ends a `DELETE`'s pause before Spark 4.1. In return, a query of `_file` pauses compaction for its full time, whatever its application commits next.

## Catalogs without a token

The library picks its way to authenticate before it asks for the catalog's settings, so Firth cannot make it take a token. We read its source for another carrier.

| Carrier | Why not |
|---|---|
| A header from the catalog's settings | It names the application, as reports do, and not the statement |
| A version in `write.data.path` | An empty result has no files |
| Tags on the engine's files, by the table's `config` | Engines would need a new right on the store |

So there the old pairs of requests remain, and one side of each must give way. We chose to refuse: such an application may remove only what its oldest scan saw. Its first statement works, as does a `MERGE` of Spark 4.1, whose summary says what it is, and a `TRUNCATE` if it has read nothing.
**That breaks programs on a cluster without tokens** which query a live table and later delete its fresh rows. The refusal names the one setting that mends it. Secured clusters always had that setting.

A milder rule was considered and not built: let a scan of `_file` vouch as before, if the commit leaves some file in a partition that it changes, as an overwrite of partitions never does. Most deletes on live tables would pass. But an overwrite by another column, beside such a scan, would still lose rows, and nothing would tell it from a `TRUNCATE` if its result were empty.

## What remains

- A frame that was read through an earlier load, and is empty, sends what a query and then `TRUNCATE` send, tokens included. It removes the rows that the table had when the overwrite was issued.
- Without a token, an empty overwrite whose scan was never reported, or was forgotten among over 32 applications, passes for a `TRUNCATE`.
- With Spark's cache on, statements share a load. A second `DELETE` of fresh rows is then refused, and a `TRUNCATE` could leave the rows that came after that load. That is [now mostly refused](../bugs/truncation-through-a-cached-load.md).
- A table object keeps its token when the catalog renews its own. `Prefer: no-load-token` is for such jobs.
- Spark 3.5 and Flink were not run. [Trino was](../runs/engines-with-load-tokens.md), later.
