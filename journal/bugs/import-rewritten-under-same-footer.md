# A file with other rows under the same footer was committed

**Found by** the test of the import fixes. **How it showed.** A reported file was put again with another middle value, of another bucket. The commit took it, and a filter missed the row.

**Cause.** [A changed ETag](import-file-written-again.md) was forgiven if size and footer were the same, as they are for plain values with the same bounds.

**Fix.** That excuse is removed: any other ETag is a conflict. It was there for a repeated put that lands late, so `firth import` now puts only if the name is free. A checksum of the whole file would have sent every byte through a node.

**Tests.** `CommitChecksTest.aFileWithOtherPagesUnderTheSameFooterIsNotCommitted`, which replaces the test of the excuse, and `FindingInputsTest.aPutThatLandsLateChangesNothing`.

**Cost.** Where ETags are not hashes of the content, as with SSE-KMS, an import must be started again if another worker's file is put again after its report, or is copied with its store.
