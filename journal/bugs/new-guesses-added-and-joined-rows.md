# The fixes to guesses about text added a row, and joined two

**Found by** the check of [those fixes](import-guesses-changed-rows.md), which ran the same files through release 0.6.0.

| Case | Cause | Fix |
|---|---|---|
| In joined files of pandas, the second header `0,1,2` became a row | Reading by columns looked for headers only among columns of text, as no name was thought to fit a number | The test for the file's own header is back, for all types |
| `"C:\"` and a `5"` on a later line became one cell, and a row went | A quote within a bare cell counted as proof of Spark's escapes, though both readings parse | It proves nothing once the readings have parted over a line end, so the job stops and names `--quoting` |
| Under `--max-bad-rows`, an object within a wrapped row still became a row | A first line that ended in `}` was taken as whole | Its braces must also balance |
| A malformed first row got "The inputs show no columns" | It hid all values, and fields without values make no columns | The files are read as text first, which names the line |

The first two were right in 0.6.0.

**Cost.** Where bad rows are set aside, each line of JSON is scanned for braces. A file of Spark's whose only escaped quotes stand just before line ends needs `--quoting backslash`.

**Tests:** `NoGuessChangesRowsTest`.
