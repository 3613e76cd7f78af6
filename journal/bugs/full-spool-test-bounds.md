# The test of a full spool failed now and then

**Found by** CI, before 0.4.0. A full spool of 4,000 bytes held 3,884, where `SpooledWriterTest` wanted 3,900. The bound was lowered without a cause.

**Cause:** the test was wrong. An offline writer with the default name puts a random home from 0 to 1,023 into its IDs, so its records have one of four lengths.

| Digits of the home | Share of runs | Writes taken | Bytes on the disk |
|---|---|---|---|
| 1 | 1.0% | 63 | 3,935 |
| 2 | 8.8% | 61 | **3,884** |
| 3 | 87.9% | 61 | 3,945 |
| 4 | 2.3% | 60 | 3,915 |

These were first computed from the format, and the spool then gave the same.

**Fix:** `aFullSpoolRefusesMoreAndALaterRunSendsWhatItHolds` runs with four names whose IDs have those lengths. It asserts the exact writes, pending bytes and bytes on the disk, and that one more write would not have fitted.
