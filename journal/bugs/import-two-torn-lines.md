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

**Open:** if the second tear follows a quote that starts its line, the cell ends with a line end. So do many sound cells, and a refusal would stop ordinary exports. `aTearAfterTheQuoteThatStartsALineIsNoticed` is expected to fail. A third, short line between the tears also hides them.
