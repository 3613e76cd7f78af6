# Some totals were imported, and some rows were refused as totals

**Found by** the check of [the first fix](import-totals-and-whole-numbers.md). Totals passed before a blank row, as `Total ,5`, and with CR line ends.
`Казань,total,2`, the last line of a quoted cell, and a pipe that paused after `sum,2` were refused.

**Cause.** A pattern was matched against the text after the last LF, and a pipe's first pause was taken for its end.

**Fix.** `Totals` judges the cells of the last record that is not blank. It finds that record's line from the end, by the parity of quotes.
A pipe holds back a row that may be totals until the next one comes, so the end of a long pipe is now judged too.

**Tests.** `TotalsTest`, `OddInputsTest.aPauseAfterARowLikeTotalsIsNotTheEnd`.
**Cost.** Such a row waits for the next one, unless `--keep-totals` is given. A file's last line with a stray quote is not judged.
