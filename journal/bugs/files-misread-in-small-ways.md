# Five small ways in which files were misread, and one wrong sentence

**Found by** the test of the clients. Each ended with status 0.

| What happened | Cause | Now | Test |
|---|---|---|---|
| In tab-separated text without quoting, `"big` and a later `5"` merged the rows between | Quotes always enclosed cells | `JoinedLines` refuses a record whose lines could each be a row, anywhere in a file or pipe, and asks for `--quoting` | `QuotingTest` |
| `192.168.001.001` became a long | Only octets from 100 were known | It is a code. So is a number of 100 to 255 billion that is spelled alike, unless it is whole billions | `TwoReadingsTest` |
| Any Parquet string of 16 bytes became a UUID | The column decided, also against the file's annotation | The annotation decides. A UUID goes into a string column as its text, too | `StandardFileTest` |
| `lake/*/*.parquet` and `lake/*` lost the column `depot` | Only folders below an input were looked at | Others count if the inputs differ in their value. `--ignore-folder-columns` does without | `OddInputsTest` |
| The base64 `None` became null in a `fixed(3)` | Only `binary` was spared the words for null | A word that fits the column is a value | `TwoReadingsTest` |

**Rejected.** No quoting between tabs by default: spreadsheets quote there. Counting every folder of a path: `/data/run=5/a.csv` is an ordinary file.

**Not told apart.** Without `--quoting none`, a cell that is wholly in quotes loses them, and lines of a single column can still be joined: both are just what a spreadsheet writes. A pattern that matches one partition looks like a folder that was meant.

**The sentence.** `writing.md` said that an integer keeps every digit in a `double`, which is true of the clients. Over HTTP, 2^53 + 1 is rounded, as `row-format.md` has said in every release.
The node was left as it is, and the sentence corrected. JavaScript and Go print a whole double without a point, so a refusal would stop programs that follow the released manual, and repeats of acknowledged writes.

**Cost.** Two options. Quoted cells between tabs or bars are scanned once more, and a batch with a delimiter in quotes is encoded by rows. Neither was measured.

**Above the rows**, found by the test of the fixes. With `--skip-rows 1`, the unit `"` and a later `5"` left out the rows between, with status 0, and a quote in the header took rows too.
Only encoded rows reached `JoinedLines`. Now `CsvDialect` shows it the titles, the header and the skipped rows as well. `QuotingTest` has the cases.

**Open.** With `--delimiter` set to a tab, the manual promises the error for a single column too. `QuotingTest.theyAreFoundInASingleColumn` is expected to fail. To refuse there is to refuse every cell of several lines.
