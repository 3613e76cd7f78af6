# A file that was written again after its report was committed

**Found by** reading the guarantees, which left this to the worker.

**Cause.** A commit looked for the reported names only. The manifest kept the first file's length and bounds, so readers failed or missed rows.

**Fix.** A part's record has a digest of its files' ETags, which the commit compares with the listing that it already made. Any other ETag is a conflict; [a footer's checksum was not enough](import-rewritten-under-same-footer.md).

**What stays open.** A program with keys to the store can write over a file after the commit's check, as it can over any file of any table. Preventing it would take a copy of every imported byte, to a place that workers cannot write.
Firth's own workers never use a name twice. Parts that 0.2.0 accepted have no ETags, and are checked by name.

**Tests.** `CommitChecksTest.aFileThatIsWrittenAgainIsNotCommitted`.

**Cost.** No request more in the usual case. New fields in a part's record and in its list of files.
