# Guesses about a text changed or dropped rows

**Found by** the test of files, and by reading the manual's own terms. The rule now: a text is read in the only way in which it parses, and otherwise the job stops and names the option.

| Case | Cause | Fix |
|---|---|---|
| `\\` meant one backslash or two, by the file's name | Spark's names chose the quoting | Both readings are followed, and the one that parses is taken |
| Unquoted JSON in Spark's files was changed | A quote in mid-cell opened a cell | Quotes open only at a cell's start |
| A table within a quoted cell chose the delimiter | The most records won, and a wrong delimiter makes one of each line | The most lines in fitting records win |
| Under `--max-bad-rows`, an object within a wrapped JSON row became a row | Every line was taken for a row | A line that is not whole is first read on across lines |
| A second header in joined files of text swapped columns | Only bad rows were looked at | Good rows are too, if all columns are text |
| A repeated header made a new column text | The search for types learned from it | It is passed over |
| `--include day1/` let `info.json` in | Any pattern turned the check off | Only one for the file's own name does |
| One number of 18 digits made a column of doubles text | A string holds everything | It stops the job, unless over a third of the numbers are so long |
| Rows of empty cells went in silence | By design | They are counted in a note |

**Backslashes.** Judging only the sample would refuse a Spark file whose first quote comes late, and a first pass would read every CSV twice. So the reader follows the quotes as it goes, and reads the file from its start for a proof only when it meets an escape. Blocks without a quote are only searched. A Spark file whose only escapes are `\\` loaded rightly before and now needs `--quoting backslash`: the same bytes are standard CSV with two backslashes. One script of the earlier study expects that file to load with no option, and now holds only with it.

For delimiters I first compared shares of records. A wrong one that meets a malformed quote after one line would have had a perfect share, so lines are counted.

## Not fixed

- **The last digit of a JSON number** that is what RapidJSON prints for a double. [Every such file is also a file of decimals](short-columns-were-rounded.md), and it was decided that a common writer's double is that double.
- **A second header that shares one name or none** with the first is any row of text. Lines torn within quotes, and damaged Parquet without checksums, are likewise valid files.
- **A pipe of CSV adds no column.** I did not try it: its type would be guessed from one cell, and `12` would make a long that later takes `0012`. The refusal is loud, and its test stays expected to fail.

## A JSON key beyond the sample

It stopped every run of a job that may add columns. Reading all JSON while planning would double the cost of every import, and one machine would do it. So the command starts again once, with a search of all rows, when a worker meets such a key. `plan` and `work` on many machines still need the column added by hand.

## Errors' words

`JsonDialect`, `FileWrites`, `Imports` and `ImportRules` branched on messages. A missing column is now a flag of `BadValue`. The others ask what the table's state is after a refusal, which also works beside nodes of 0.6.0, as a new error code would not. `TextFile` still picks its advice by words, and `Spelling.asksForOption` compares with its own constants.

**Cost.** CSV with quotes and no `""` is scanned once more. For 4 million rows with two quoted cells each, the command's CPU went from 4.2 s to 6.4 s when every byte was followed, and to 5.4 s with jumps from quote to quote. That is one or two runs each, on a busy machine. In a pipe that rescues rows, a torn JSON line waits for the next line.

**Size.** These fixes and the two beside them were meant to shrink the module. They grew it by about 590 lines: the drop went, but the places of empty fields, the proof of a quoting and the reading of wrapped rows are new.

**Tests:** `NoGuessChangesRowsTest`, `SparkCsvTest`, `InferenceTest.refusals` and `test_a_key_beyond_the_sample_gets_its_column`.
