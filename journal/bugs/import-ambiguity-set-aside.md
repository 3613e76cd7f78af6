# An ambiguous file was set aside and counted as loaded

**Found by** the test of bulk imports, on 0.4.0. A job with `--new-files --max-bad-rows 10` met a small file whose dates were all `02.01.2024`. It set every row aside, and a later run with `--date-order` had no new file.

**Cause:** the question about the file's spelling was raised as a bad value, like any misfit.

**Fix.** A refusal that asks for `--date-order`, `--decimal-mark` or `--nanos` always stops the import. That includes a value which contradicts the guess made from the file's first rows, since the guess may be what is wrong. Once the option is given, a value that contradicts it is an ordinary bad row.

**Cost:** a job that left such rows to `--max-bad-rows` now needs the option.

**Test:** `DamagedRowsTest.whatAnOptionSettlesIsNoBadRow`, whose four cases failed without the fix.
