# The checks of reports refused work that 0.2.0 took

**Found by** the check of the fixes for [pages](import-reported-pages.md) and [wide reports](import-wide-report.md).

**413 for `--partition-by day`**, with 201 columns and 1,095 days on a node of 1 GB. Five tree maps took 500 bytes for each column of each file.
They are now arrays (`PackedMap`), of under 90 bytes for a column with bounds of 16, and the limit is four times as high. Past it, the 413 still comes after the work. Test: `ReportRoomTest`.

**400 for a page of 150 MB**, on a node of 8 GB. The limit was 128 MB whatever the heap. It is now a sixteenth of the heap, up to 512 MB. Smaller nodes still refuse such a page, as decoding it could end them. Test: `PageSizeTest`.

**Open: a large part outlasts 0.2.0's clients.** A part of 0.9 GB had 3.5 billion small values, and a node decodes value by value. Those clients cannot send `check_pages`.
Taking a report unchecked after some time would commit damaged files again, which is worse. Checking after the report only moves the wait to the commit.
So the check now counts how often pages use each entry of their dictionary, run by run, and judges each entry once (`DictionaryTally`, tested by `ChunkDecoderTest`). That is where billions of values fit into a gigabyte.
The part of 0.9 GB is now accepted after 33 s, in one run on a busy machine. Other encodings and the keys of maps are decoded as before, and any check takes some time. So `ReportRoomTest.aLargePartIsAnsweredBeforeAClientGivesUp`, whose store takes 150 s for a read, is still expected to fail.
