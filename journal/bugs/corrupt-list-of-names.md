# A corrupt list of names stopped all collection

**Found by** the test of the operator's tools, on 0.2.0. A purge never ran, and no damage was shown.

**Cause.** Every pass began with that read, and ended there.

**Fix.** It is shown, and its keeper writes it anew from the heads. The others go on with what they knew.

**Test:** `DamagedHeadTest.aCorruptListOfNamesIsWrittenAnew`.
