# One bad JSON object cost the rest of its line

**Found by** the test of bulk imports, on 0.4.0. Of 2,000 objects with no line end between them, one had a wrong type. With `--max-bad-rows 10` the import loaded 500, reported one bad row and exited with 0.
The listed text was the whole line, so importing it once mended would also have doubled the first 500.

**Cause:** the reader gave up a line at its first bad object, kept the objects before it, and counted the line as one row.

**Fix.** A line is first cut into its objects, and each is loaded or set aside with its own text. A malformed remainder is cut wherever a row may start, and each piece counts against the limit. So does each piece of a line that is not UTF-8.

| Option | Verdict |
|---|---|
| Stop at a malformed line that has several objects | A log that was torn by a power cut and then appended to has such a line, and setting it aside is what the option is for |
| Load the pieces after a tear that parse | A piece may be a nested object of the torn row, which would add a row that never existed |

**Cost:** good objects after a tear in the same line are set aside too. Each is listed.

**Tests:** `DamagedRowsTest` damages rows at random, with 150 seeds for each of four separators. Without the fix it failed at the first seed where rows share a line. Its first version expected half of the one-line files to be read, which was too many, since one byte that is not UTF-8 costs such a file all its rows.

**Cannot be fixed:** a row that is torn just after a colon, and followed by the next without a line end, looks like one row with a nested object. The two are listed together, and count once.
