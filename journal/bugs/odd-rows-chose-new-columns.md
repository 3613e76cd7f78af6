# A torn or odd row chose a table's new columns

**Found by** the test of the clients, in four forms and with no fault. Each table had `firth.unknown-fields=add`.

| Write | Result |
|---|---|
| A line cut after `"lidar":` | The next line was read as its value, so `lidar` became a struct, and every later row with it was bad |
| `1799999999123456789` and `0`, under `whole-numbers=double` | A `double` column, and an acknowledged value that had been rounded |
| One row with `ts_day`, the name of a partition field | The catalog refused the commit, so no row got its new column |
| A key `Stops.Name` beside `stops list<struct<name>>` | Spark's `DELETE` failed: Iceberg also knows the member as `stops.name` |

**Cause.** `NewColumns` merged each value as the parser met it. It chose a type at once, and had a list of names of its own that knew less than Iceberg does.

## The fix

- **A row's fields are kept apart until the row is judged.** They count only if it parsed, was not taken back, and is sound but for them. That replaces the list of undo steps. Undoing only at a parser's error was the smaller change, but `{"lidar": "n/a", "speed": "n/a"}`, which is bad anyway, would still have made `lidar` a string.
- **Numbers choose their type last** (`InferredType`), and in any order. A fraction makes doubles unless a double would change one of the whole numbers. Then the column is whole and the fractions are bad, which is loud. The first idea was that anything from 2^53 on forbids a double. But JavaScript prints the double 10^20 without a point, so a double's exact value and its shortest text both pass.
- **All rows count.** Reading the code showed a fifth form: a conversion stopped at its 10,001st bad row, and a row that lacks a column is bad. So a large number in a later row was rounded too. Such rows are now read to the last.
- **`ColumnPaths` is the one check of names,** for writes and for the catalog, and so for imports and engines too. It has Iceberg's full and brief names. Building an Iceberg schema for each candidate would be exact by construction, but takes time by the square of up to 9,999 columns. A seeded test compares it with Iceberg's own indexes instead.
- **Former names are left to the catalog.** Whether one may come back depends on the table's imports, which a writing node does not see. If the commit is refused and the table rescues rows, the node tries once more without the columns whose paths are in the name mapping. Halving the columns until the culprits are found would need no such knowledge, but costs up to two refused commits for each of them, at every write.

**Cost.** A row that is bad for another reason adds no column, so its new values are only in `_bad_row`. The catalog refuses a new name that differs from another only in case, and lets be those that a table has. A write with over 10,000 rows of a new field is parsed twice more to its end.

**Tests.** `NewColumnsTest`, and `AddedColumnsTest.aNameThatTheCatalogRefusesCostsOnlyItsOwnRow` and `theCatalogRefusesNamesThatDifferOnlyInCase`.

## Still open

A first *write* whose values are all whole makes a `long`, and a later write's fractions are bad. [The options](../decisions/what-programs-write.md#not-done) were read again, and none was built. The node cannot know the type when it must choose it, and Iceberg's format 2 cannot widen a `long` to a `double`. Swapping the column by itself would turn a loud refusal into queries that miss the earlier values.
