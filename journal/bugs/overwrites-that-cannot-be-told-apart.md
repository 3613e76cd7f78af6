# What was left of the wrong overwrites: one fix, one that failed, and why the rest cannot be told apart

**Found by** [the check of the guard on overwrites](overwrites-removed-their-own-applications-rows.md), which left them open. This time a relay recorded every request of Spark 4.1.2 with Iceberg 1.12.0, with its headers and body. It ran `DESCRIBE`, `TRUNCATE`, `DELETE`, `EXPLAIN DELETE`, a query and empty overwrites, with the cache on and off, on a table with partitions and one without. We had hoped for a field or a header that earlier comparisons had masked. There was none.

Below, *load* gives a new token, and the other requests carry it. A *search* is the report of a scan for whole files, and a *scan* that of a query. A *delete* is a refresh of the table, and then a commit with the operation `delete`. Its summary and requirements are the same for every statement.

| Statement | Requests |
|---|---|
| `DESCRIBE` | Load |
| A query | Load, scan |
| `TRUNCATE` or `DELETE` of partitions | Load, delete |
| Any other `TRUNCATE` or `DELETE` of whole files | Load, search, delete |
| `EXPLAIN DELETE`, or a rewrite with nothing to do | Load, search |
| An overwrite by an empty frame | Load, delete |
| An empty overwrite that reads its own table | Load, scan, delete |

With the cache on, a statement leaves out its load if it has one. With it off, some load twice, and use one of the two.

## Failed: counting the searches

In the first recording, `EXPLAIN DELETE` searched twice, where a delete searches once. So we built this rule: in an application that has read rows, a second search through a load with no commit between counts as a query. Its unit tests passed.

On real Spark the row was still lost. That recording had no `WHERE`, and a table without streams. With a condition, on a streaming table, `EXPLAIN` searches once. The rule would have closed one form of the statement and added refusals, so the next commit took it out again.

A search's report does have its condition, but with each value masked, as `(1-digit-int)`. So it cannot be checked against the files that the commit removes, and a rewrite's condition is `true`, like that of a `TRUNCATE`.

## Fixed: Trino's fast clock and a slow commit

The snapshot's lead over the node's clock is a *lower* bound of the clock's error, and safety needs an upper one. The library dates a snapshot just after it has put its manifest list. So that date, less the store's time for the list, is an upper bound, however long the commit then takes to arrive.

**Cost.** One listing. The store gives whole seconds, so with a right clock a replacement is now refused for up to about two seconds after another engine's commit, where it was one. `test_trino` waits longer after its import. Trino's own versions get 2 s off the bound, or an `INSERT` and then a replacement would often fail.

## What cannot be told apart

In each row both sides send the same requests, in the same order, with the same rows arriving in between. So any rule treats them alike.

| Must not commit as it does | Must commit | Both send |
|---|---|---|
| A query whose report is lost, new rows, and an overwrite by its frame | `DESCRIBE`, new rows, and an overwrite from another table | Load, rows, load, commit |
| The same, with the query through a catalog without `admin` | Somebody else's query, new rows, and that overwrite | The same, and the first load is another caller's |
| A query, new rows, `EXPLAIN DELETE` or a rewrite with nothing to do, and an overwrite by the empty frame | A query, new rows, and that `DELETE`, or `TRUNCATE` | Load, scan, rows, load, search, delete |
| With the cache: `DESCRIBE`, new rows, and a `TRUNCATE` of partitions, which leaves them | A plain `TRUNCATE` of a busy table, with rows between its load and its refresh | Load, rows, delete |
| Trino's clock was a minute ahead at its start and has been set right, and rows come while a replacement is queued | A replacement that was received a minute later | The same query ID, load, date and commit |

To refuse both sides is possible, and we weighed it for each.

- **Every load as a read.** This needs no record in the head after all: a load's answer could carry an ETag that is never matched, and the library would send it back with its next load. But a refused overwrite's own loads would count too. So "run it again" would never help an overwrite that reads nothing, and a job that resets a table beside another writer would fail from its second run on. The case without `admin` would stay. Not built.
- **No search as evidence.** Then no `DELETE` of fresh whole files would pass after any query, which is most interactive use.
- **No rows between load and refresh.** That gap was 40 to 140 ms on a quick store, and a busy table has a version every 1.8 s. So a plain `TRUNCATE` would fail now and then, and the library's retries keep the token. To remove those rows would be right for both, but an empty overwrite whose report is lost sends this too, and would then lose rows. Rows that stay can still be deleted, so we kept that. A limit on the load's age would only shrink the 10 s, and refuse slow statements.

One way is left, and it is a feature: the catalog can ask the library to plan its scans on the server. That request is awaited, so it cannot be lost.

## The refusals that 0.6.0 did not make

We found none that can go without a loss.

| Refused | Sends the same as |
|---|---|
| A query, new rows, and a delete of partitions | A query, new rows, and an overwrite by its empty frame |
| The same with a search, under a table's first schema | With the cache: a query, new rows, a new load, `SELECT *`, and that overwrite. Both reports have the schema 0 and every column. |

New tables could be spared the second, if their first schema had the ID 1. That helps no table that exists, and every client would see the odd number. Not built.

**Tests.** All five cases of `OverwritesOfImportsTest.norIfItsCommitIsAlsoDelayed` failed before. The open cases are expected to fail there and in `EngineOverwritesTest`.
