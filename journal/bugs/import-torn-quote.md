# A torn quote set 894 good rows aside as one

**Found by** the test of bulk imports, on 0.4.0. Row 5 of 1,000 was torn within quotes, and row 900 just after its opening quote. With `--max-bad-rows 10` the import loaded 104 rows and reported one bad row.

**Cause:** the second quote closed the first, so the parser saw one record of the wrong width. The guard against joined lines ran only for tabs and bars, and only if no line was short.

**Fix.** A bad record of several lines stops the import if a line after its first could be a row, or if its closing quote follows a delimiter, as an opening quote would.

| Option | Verdict |
|---|---|
| Stop at any bad record of several lines | Rows with an address or a comment could never be set aside |
| Take the last line for a row whenever it has enough cells | Tried. It always has if the first column is the long one, and `BadRowsTest` failed. It now needs a delimiter within the quotes. |

**Cost:** a bad row whose long cell has as many delimiters in one line as a row has must be mended by hand.

**Test:** `DamagedRowsTest.csv`, with 150 seeds for each of four delimiters. Without the fix each failed at seed 6.

Two tears can also [leave valid CSV](import-two-torn-lines.md), in which no row is bad.
