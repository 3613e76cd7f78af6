# A guess about a file stands only if nothing is lost when it is wrong

**Problem.** Files imported with exit 0 and came out wrong: the labels `3,10` and `3,1` were both 3.1, a voltage `V` landed among the speeds `v`,
a pose file lost its first row to the header, short first rows passed for titles, and zero bytes entered a key. A frame indexed by time lost its times.
Each was a rule that picked one of two readings. For each we asked what the other reading would lose.

| Guess | Now | Why not otherwise |
|---|---|---|
| Any short line above a wide one is a title | Only a comment, one cell or one sentence. Under inference the header must also stand above typed values. Else `--skip-lines`. | Deleting titles altogether would refuse most spreadsheets' exports. |
| `# a, b` is a sentence | Deleted. A comment with the header's number of cells is asked about. | Nothing tells the two apart. |
| A first row of text is the header | Asked about if a word with digits recurs in every row below, as `0.5` or `robot-1` does | Detecting spaces as a delimiter would be one more guess, and cut prose. |
| `3,10` is a number | In an inferred column only beside a value that is no list, or between semicolons if no digit is lost | Keeping the text silently would retype ordinary European files. |
| Such a value settles `12.345` | Only a value that is no list does | |
| Names that differ in case are one | One spelling for a column in a job, unless `--ignore-case` | Exact names would refuse a header `Robot` for the column `robot`. Telling symbols from words by their length would be a guess. |
| A folder in an input's own path is no column | Deleted. Every `name=value` folder counts. | A shell's glob hides which folders the user meant. Workers now need nothing but the path. |
| An unnamed index numbers the rows | Only one level, of integers | |

Workers cannot see each other's files, so the plan pins the inexact spellings that its sample met, and every other name must be exact.
That also refuses a rare field in another case that the sample missed, which `--ignore-case` settles.

**Folder columns in Parquet** are a constant chunk that is added to each row group, and a column is left out by dropping it from the footer.
Both keep the copying of pages. Converting row by row would have needed less code, but is the slow path, and such folders are the large imports.

**Cost**, in user CPU seconds of the command, three alternating runs each on three cores of a shared machine:

| Case | 0.3.0 | Now |
|---|---|---|
| 168 MB of CSV | 4.2 to 4.7 | 4.2 to 4.6; under a folder with a column, 4.3 to 4.7 |
| The same, into partitions | 6.5 to 7.5 | 6.8 to 7.2 |
| Planning 16 files of 90,000 short rows | 2.8 to 3.4, for 10,000 rows of each | 5.0 to 5.4 |

**Wrong turns.**
- Dropping the limit of 10,000 rows alone took that plan to 15 s, all cells going through regular expressions. Plain decimals now skip them.
- The first rule refused any zero byte. A variant of the sample file with one zero inside a text, which loses nothing, was then refused. Now only a run, or one at a cell's start, is.
- Under the new check of headers, JSON below a comment was refused as a CSV file without a header. It now has its own message.

**Variants** of one CSV and one JSON Lines sample, before those two corrections: 47 of 78 and 19 of 30 gave the expected result, 6 and 4 were refused,
and the rest differ as they were changed, or keep odd numbers as text. A header of two rows, whose upper one used to be skipped, now needs `--skip-lines`.

**What stays.** A file of words alone and no header still loses its first row to the header. Between semicolons, lists such as `3,1` and `4,25` are numbers,
and a `3,10` beyond the first megabyte joins them. `1.10` and `1.1` are one number. pandas' unnamed integer index is left out, though it might be an ID.

Tests: `GuessesTest`, `tests/test_import_columns.py`.
