# A link in an input folder doubled rows

**Found by** the test of bulk imports, in 0.2.0. **How it showed.** With `latest -> 2027-01-06` in the folder, that day's rows were there twice.

**Cause.** Links were followed, and files were told apart by their spelled paths.

**Fix.** They are told apart by their real paths. The plan keeps the first spelling, which is the one that is the same on every worker's machine. Hard links stay two files, as copies do.

**Test.** `FindingInputsTest.aFileThatLinksLeadToIsFoundOnce`. **Cost.** None.
