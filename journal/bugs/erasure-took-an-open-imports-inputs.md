# An erasure took the inputs of an import that had just been planned

**Found by** the test of the [fix for erased paths](erased-value-in-an-inputs-path.md). An import was aborted for an erasure, and its job was planned again while the erasure removed lists of inputs. Every later run of the job ended with "An erasure has removed this import's list of inputs".

**Cause.** Plans with equal inputs share a page. The erasure judged the plans once, and then hashed and deleted one page after another. We had taken that for a second, but it lasted 40 s for 100 imports.

**Fix.** The erasure stores all hashes first. Then it judges the new and the unsettled plans again, and deletes the pages that are still spent together.

**Cost.** It lists the plans twice.

**Still open.** A plan that is stored between that second listing and the deletion can still lose its page. Its import fails until it is aborted, and loses no row. To close the gap, plans would have to stop sharing pages.
The same test found [a used ID that took other inputs](import-used-id-after-an-erasure.md).

**Test:** `ErasedInputsTest.anImportThatIsPlannedMeanwhileKeepsAPageThatItShares`.
