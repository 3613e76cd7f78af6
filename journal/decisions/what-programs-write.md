# Taking what programs write

**Problem.** Thirteen small reproductions, made from other systems' bug reports and from stock writers' default output, showed refusals of sound files and rows that one odd value spoiled. Every Parquet footer was read already. Each reproduction aims at one change below, and they were run with all changes in place. Together the changes add about 1,150 lines.

## Files

| Fault | Chosen | Also considered |
|---|---|---|
| One text of 60 had another column | The planner reads the first 16 KB of every text. One that shows a new column, or a column's first fractions, joins the sample. | A megabyte of each is 40 GB for a night of 40,000 files. The 128 KB of its fingerprint are parsed for another purpose, and only as text. |
| Later nights could not add columns | The planner adds and widens them, in a table with `firth.unknown-fields=add` | For every table: a misspelt header would become a column. With the import's commit: workers need the field IDs first. |
| JSON rows over a megabyte showed no columns | The sample has at least 16 rows | A larger sample for all, which each worker would pay for |
| `"NaN"` beside numbers | It is a double, unless other text is beside it | Counting it as a null would make `1, "NaN"` a long |
| `id,0,1,2` | `--header`. pandas's numbering above nothing but fractions needs no option. | Any `0,1,2`: the first row of a matrix of whole numbers would be lost in silence |
| `dt=20270105/` beside a date or a time | The folder names a period, in which the row must lie | Ignoring a folder that cannot be parsed would hide one that disagrees |
| One `1,571` among plain counts | It is a number if most cells have no comma, and its first group is short | Without the second condition, `340,560` among single labels would become a number |

**RapidJSON's doubles** read back exactly, but their last digit is not the nearest. The check that a double keeps its text refused 4,814 of 15,000.

| Rule | Verdict |
|---|---|
| Take up to 17 digits | A clock in units of 100 ns, `1700000000.1234567`, would be rounded in silence |
| Take the shortest text that reads back | RapidJSON's method sometimes prints a digit more, when the shorter text lies at the very edge |
| **Take a text if no shorter one lies safely within the double's rounding** | Of 130,000 values that RapidJSON 1.1.0 printed, between 10^-12 and 10^13, none is refused |

Numbers of up to two places keep the strict rule, as they may be money. So 5% to 35% of RapidJSON's values above 10^13 are still refused. Of 5,000 times of that clock, 456 are still seen to change, so a column of them is found after about eleven rows. A column of only a few could pass as doubles, so the rule [was narrowed](../bugs/short-columns-were-rounded.md).

## Senders

| Fault | Chosen | Also considered |
|---|---|---|
| A dotted key made its row bad | The rule against dots is deleted, as imports already made such columns. What Iceberg cannot hold is two fields with one path, and that is checked. | Moving the field to `_rescued` needs that column in every table that adds fields |
| One wide row blocked the others' columns | A row that passes the limit by itself is taken back | First come, first served: one write of stray names would use up the table's columns |
| A bad byte refused an array, or lost the fields after it | The text is parsed from a copy with a stand-in for each bad byte. A value is bad where the copy differs. | Storing U+FFFD would change a value in silence |
| collectd's `[{...}]` over Kafka | The brackets are dropped | Several objects would break one row for each offset |
| Shippers' default types got 415 | Such a body is JSON if it starts as JSON does | Only in tolerant tables, to keep browsers' forms out. Their `Origin` does that already. |
| A pipe ended at an odd line | A write with such a line goes to a node as JSON, with its other rows printed again | Sending all lines as they came would lose spellings that the pipe takes, such as `15.01.2024`. A write for each odd line would take a trip to the store for each. |
| `"speed": 0` made a long | A table property, and advice on how to replace a column | Doubles by default would break programs that expect longs. A `--widen` that swaps columns would hide earlier values from queries. The reproduction needs the property. |

## Upkeep

**Files across added columns.** Twenty added columns left 60 files for three days, and now leave 3. A merge takes the widest schema, and fills the top-level columns that an input lacks with nulls. Members that were added to a struct still keep files apart. Their levels could be derived from a sibling's, but a null member of a present struct changes a row's hash, by which `SoughtRows` finds it again.

**A wrong clock.** One row of 2099 kept 1,000 of 1,000 expired rows, and now keeps none. The same holds for a null.

| Option | Verdict |
|---|---|
| Count a row as no newer than its file | It deletes rows that are rightly dated ahead, such as forecasts |
| Copy only the rows that stay | It writes least, but is a new kind of commit for followers and engines |
| **Split the file, and let retention drop one half** | An ordinary rewrite of the same rows. Each such file is written once more. |

**An import's small files are still not merged.** Twenty parts over 100 days leave 2,000 files. Imported rows have no offsets and no order by key, which a merge needs. Joining their row groups would keep groups of 24 rows. An import of 73,000 files would also pass the backlog at which compaction slows a table's streams. Two ways were looked at again, and neither was built:

- **Nodes copy the rows of a partition's small files into one,** as they do for [latest rows](latest-rows.md). Under a node's name, followers would open the copy, and `--replace` would take it for streamed rows if it lacked `_offset`. Under an import's name, nothing would collect it after a crash.
- **The planner fills fewer parts if the input is small.** That mends the reproduction, whose input is 1 MB. It does nothing for 25 GB over 1,000 days, which makes 200,000 files.

## Files as people save them

Each of two samples was saved again in many ways, 73 as CSV and 51 as JSON.

| Command | As expected, CSV and JSON | Refused, with the cause |
|---|---|---|
| `firth import` into a new table | 48 and 33 | 5 and 4 |
| `firth write FILE`, with one new column | 50 and 35 | 5 and 3 |
| A pipe of JSON, with one new field | 30 | 2 |

The rest were changes made on purpose, or values kept as they were typed, such as `(3.5)` as text and a serial date as a number. They showed one fault: a piped line with a new field went to the node as it came, so its `15.01.2027` made it a bad row. It now goes in the standard spelling.

A second pair of samples was saved in 77 and 55 ways, for `firth import`, `firth write FILE` and, as CSV, a pipe into a table that rescues rows. No value changed in silence, and each refusal named its cause. A new table takes `(3.25)`, `3.25-` and full-width digits as text, and a serial date as a number. The pipe rescues those rows, and ends only at a header that it cannot place, or at totals.

A third pair, in 73 and 51 ways, went through `firth import`, `firth write FILE` and a pipe, on the build of 0.6.0. No value changed in silence. Two refusals were unclear, and are reworded: an import of an empty file asked only for a `--schema`, and a pipe of CSV with a new column was advised to set a property that its table already had.

## Where they meet other features

- **Repeats.** Columns are added only for a write ID that is new. A retry is compared in its first try's schema. Kafka's retries are known by the bytes that were sent. A repeat of `firth write` is cut at the same rows after columns have been added.
- **Changes of schema.** An import starts over if another change comes between. A former name makes no new column. The units of a new column of durations are noted in its comment.
- **Tokens.** An import adds columns by an ordinary commit, so it needs `admin`. Without that, it says so if it needs a column, and goes on if it would only have widened one. A pipe needs `evolve`, as over HTTP.
- **Erasure** finds rescued rows by `_bad_row`, which has the bytes that were sent.

## A bad row in a pipe of CSV

A node reads no CSV, so the pipe hands it the row as JSON: the cells that fit in their standard spelling, and the bad one as it came. A row with too few or too many cells goes as one string, since no cell has a sure column. A value that only an inferred column refuses, such as `0012` for a `long`, goes in a list, or the node would convert it and call the row good. A value that asks for an option still ends the pipe, as all its like would be bad too. Sending the raw line was simpler, but lost the key, by which an erasure finds the row.

## Not done

*Late JSON keys and pipes of CSV [have since been fixed](../bugs/jobs-that-could-not-add-a-column.md).* A JSON key that first appears beyond the sample still stops an import. Three more faults were looked at again before the release, and each has a test that is expected to fail.

| Fault | Option | Why not |
|---|---|---|
| A pipe of CSV is refused for a new column | Send its rows as JSON, for a node to add the column | CSV does not say whether `12` is a number. A node's column is not marked as inferred, so a later `0012` would become 12 in silence. |
| | Add it from the pipe's sample, as for a file | A live pipe's sample is often its header and one line, so `0` would make a `long` for good. The refusal comes before any row is written, and names the column. |
| A first `"speed": 0` makes a `long` | Doubles by default | Programs that follow 0.5.0's manual expect longs, and a later count above 2^53 would be bad |
| | Widen it | Iceberg has no promotion from `long` to `double`, so engines could not read the old files. The refusal of `--widen` says how to replace the column. |
| An import's small files stay | [See above](#upkeep) | A merged file must still count as imported for `--replace` and followers, and as a node's for the collector. No stored field says both, and the formats are fixed. |

The tests are `test_a_pipe_of_csv_adds_a_column`, `ConversionTest.aNewColumnWhoseFirstValueIsWholeTakesLaterFractions` and `ImportedFilesTest`.
