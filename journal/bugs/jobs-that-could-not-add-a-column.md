# Three kinds of job stopped at a column that they could have added

**Found by** the check of the importer's fixes, and the tests of what programs write. None lost a row.

## A token for imports

Since [an empty field gets no column](import-dropped-empty-columns.md), its first value needs one to be added, and that took `admin`. A nightly job with `read,import` loaded such text under 0.6.0, and now stopped.

**Fix.** The catalog takes one kind of commit from such a token: optional columns for the paths in `firth.empty-fields`, and the two properties that describe them. Take the new fields away, and the schema must equal the current one. The commit must require that schema, so the check still holds when it is made. The list may not gain a path outside the listed ones, or the token could list any name and then add it. The same token could have made the table with these columns, so it gains nothing new.

A route of the imports' own would have needed a second way to commit a schema, and a fallback for older nodes. Making the column a string again is the bug that was fixed.

**Tests:** `ImportedColumnsTest`, `test_a_token_for_imports_loads_the_first_values_of_an_empty_field`.

## A plan that is made once

A JSON key beyond the sample makes `firth import` plan again. With `plan` and `work`, or an `--id`, nobody does.

**Fix.** Such a plan first reads its JSON as the workers will, on all cores, and searches all rows for fields only if one is refused for an unknown key. Always searching was simpler, but a late bad value would then turn a column of numbers into text, where today it is a bad row. A worker cannot add the column itself, since a new table is only reserved until the commit.

**Cost.** The JSON is read twice. So that one machine does not read terabytes ahead of hundreds, this stops at 4 GiB of inputs, and larger jobs are still refused at such a key. A `--schema` spares the search.

**Test:** `test_a_key_beyond_the_sample_gets_its_column_though_the_job_plans_only_once`. `test_so_does_one_in_a_planned_job_of_any_size` is expected to fail. It gets past 4 GiB with a sparse file, since hard links count as one input.

## A pipe of CSV

It was refused for a new column, even where the table adds those. [That was left](../decisions/what-programs-write.md) because a live pipe's sample can be one line, and `0` then makes a `long`. But a pipe of JSON does the same, a later fraction is refused and not rounded, and most pipes are a whole file at once.

**Fix.** The pipe's first lines are saved as a file, and go through the code that adds a file's columns. So the columns are marked as inferred, and `007` stays text.

**Test:** `test_a_pipe_of_csv_adds_a_column`.

## What still stops, and why

Each of these loaded under 0.6.0, and can be read in two ways that give different tables.

| The file | One reading | The other |
|---|---|---|
| An equal file with a new time or path, or a text that shares tens of kilobytes of first rows | A copy, or an export with one row corrected | New readings that happen to be equal |
| CSV whose only escapes are `\\` | Spark's | Standard |
| A column of numbers of which a few are too long | Numbers, with those rounded | Text |
| An `info.json` in an included folder | A description | Rows |
| Inputs without any value, for a new table | No type is known, and Iceberg cannot change a wrong one | |

A first JSON value of `0` still makes a `long`. The same bytes start a count, which a `double` would cap at 2^53, and a speed. Iceberg has no promotion between the two, so whichever is chosen, one of those senders is refused later. Neither loses a value.
