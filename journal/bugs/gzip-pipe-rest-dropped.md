# A pipe dropped what followed a gzip member

The test of bulk imports found this in files, and named the pipe too. `TextPipe` still had the JDK's reader, which takes damage after a member for the end. It now uses `GzipMembers`, as files do.
Test: `TwoReadingsTest.aPipeDoesNotDropWhatFollowsItsGzip`.

Using it as it was caused a new fault, which a test showed before it was merged: Commons Compress fills the caller's buffer before it returns, so a live gzip pipe would have held its rows back.
`GzipMember` takes its place, on the JDK's inflater. Tests: `GzipMembersTest.whatHasArrivedIsGivenWithoutWaitingForMore` and `aMemberIsCheckedToItsLastByte`.
