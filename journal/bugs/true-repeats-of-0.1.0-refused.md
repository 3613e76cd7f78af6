# True repeats of writes of 0.1.0 were refused

**Found by** the test of the fixes for answers. [The search for a repeat's rows](ids-without-a-digest.md) had brought both faults. Nothing was lost or doubled, but a spool that was sent again got `conflict`.

**After a float or decimal was widened, or a struct gained a field.** HTTP was meant to try the earlier schemas, but their list left out any whose writes a later one takes, as here. It now leaves one out only if its columns also have the same types in the later one. Up to 16 are tried, not 8.

**A write over 300 partitions.** The search gave up after 256 files, though one write may fill 10,000. It now reads up to 20,000, as many as 32 at once, and still 256 MiB at most.
With no limit at all, one write of other rows could have a whole table read, while every other search waits.

**Cost.** A repeat that is not found can take many more requests, once for each schema that is tried. Not measured on a large table.

**Tests.** `CompiledTest`, and `EarlierStoresTest.aRepeatUnderAnIdOfTheFirstReleaseIsFoundInHundredsOfFiles`.
