# A bad Parquet row was listed with its stored values

**Found by** [using imports](../runs/imports-as-a-user.md). In `firth import bad-rows`, a decimal was raw bytes and a date a number, so the row could not be mended from the list.

**Cause:** the text was the library's debugging form of the record.

**Fix.** Each value is printed by the library's formatter for its logical type. The layout is unchanged.

**Test:** `DamagedRowsTest.aBadParquetRowShowsWhatItsValuesMean`.
