# Two torn CSV lines swallowed the rows between them

**Found by** the fix of [a torn quote](import-torn-quote.md), which wrongly judged that nothing could be done.

**Cause:** one line is torn within the quotes of its last cell, and a later one just after an opening quote. The quotes pair up, so the file is valid CSV, and the rows between become part of one cell.

**Fix.** The bytes are ambiguous, but they have a rare shape. The second quote opened a cell, so the long cell ends with a delimiter. If its lines also have a row's number of cells, the import stops and names `--quoting csv`, as it already did for tabs and bars.

| Option | Verdict |
|---|---|
| The rule for tabs, which stops whenever all the lines could be rows | It would refuse ordinary addresses and prose in files of few columns |
| Stop only under `--max-bad-rows` | The rows are lost without that option too |

**Cost:** a sound file with such a cell needs `--quoting csv`. The fast reader looks at the end of each record's last cell, which was not measured.

**Test:** `DamagedRowsTest.twoTearsThatLeaveValidCsvDoNotSwallowTheRowsBetween`.

## Tears that the first fix missed

The rows were still swallowed if a short line lay among them, or if the second tear followed a quote that starts its line.

**Fix.** A cell that ends with a delimiter or a line end also stops the import if one of its lines fits the table: it has exactly a row's cells, with numbers and times where the columns have them.
Dropping the condition on short lines was rejected, since any letter that ends in "Thanks," would stop a file of two columns.

**Cost:** a sound file whose last cell holds CSV of its own shape needs `--quoting csv`. One test of splitting had such a file. At first the rule also stopped at cells before the last, which the test of this fix found. `aCellThatOthersFollowEndsAtNoTear` guards that.

**Tests:** `noTwoTearsSwallowARowThatFitsItsColumns`, and `proseThatEndsLikeATearIsOneCell` for the other side.

**No fix** is possible where nothing between the tears fits typed columns. `2,"to`, a line end and `"` are byte for byte what every writer makes of a note that ends with a line end, so a reader must load both or refuse both. `aNoteThatEndsItsLineIsWrittenAsTwoTornLinesAre` makes both files with a CSV library, and shows that they are equal. The same holds for any tears that leave valid CSV, since a writer that is given those cells writes those bytes. `aTearAfterTheQuoteThatStartsALineIsNoticed` is expected to fail. `--expect-rows` catches it.
