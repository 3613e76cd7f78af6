# A pipe dropped what followed a gzip member

The test of bulk imports found this in files, and named the pipe too. `TextPipe` still had the JDK's reader, which takes damage after a member for the end. It now uses `GzipMembers`, as files do.
Test: `TwoReadingsTest.aPipeDoesNotDropWhatFollowsItsGzip`.
