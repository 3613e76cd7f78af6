# A line of totals was imported, and a chosen `double` changed whole numbers

**Found by** the test of bulk imports, and by reading.

**Totals.** A last line that looked like totals got only a note, and sums over the table were doubled. It is now refused, unless `--keep-totals` says that it is a row.
Leaving it out unasked would lose a true row whose first cell is "Sum". A pipe's rows are sent as they come, so only its first sample is judged.

**Numbers.** Only inferred columns were checked, so 2^53 + 1 changed in a `double` of `--schema`, where Parquet was refused. Whole numbers are now checked in every `double` and `float`.
Zeros after the digits that a program prints, as in 12345678901234567000, pass. Fractions are still rounded: that is what the type is chosen for, and refusing them would refuse pi to 20 places.

**Tests.** `InferenceTest.aLastRowOfTotalsIsTakenOnlyIfAskedFor`, `aWholeNumberIsChangedByNoType`, `TwoReadingsTest.totalsAreRefusedAtTheEndOfALargeFile`, `test_import_meaning.py`.
**Cost.** Files that 0.2.0 took may be refused.
