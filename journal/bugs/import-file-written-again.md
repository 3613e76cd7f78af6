# A file that was written again after its report was committed

**Found by** reading the guarantees, which left this to the worker.

**Cause.** A commit looked for the reported names only. The manifest kept the first file's length and bounds, so readers failed or missed rows.

**Fix.** A part's record has a digest of its files' ETags, which the commit compares with the listing that it already made. Any other ETag is a conflict; [a footer's checksum was not enough](import-rewritten-under-same-footer.md).

A write after the commit's check was left open then, and is [now harmless](import-file-replaced-after-commit.md). Parts that 0.2.0 accepted have no ETags, and are checked by name.

**Tests.** `CommitChecksTest.aFileThatIsWrittenAgainIsNotCommitted`.

**Cost.** No request more in the usual case. New fields in a part's record and in its list of files.
