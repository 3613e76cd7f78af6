# Rows got later Kafka timestamps after an erasure

**Known from** [the fix of the search by time](search-by-time-was-not-kafkas.md), which left it open. Only flushed files said when their rows were logged, and an erasure expires those. The rows that it left then counted as written at the next of about 20 marks, up to a day later, so a read up to a time missed some.

**Fix:** every merge carries its inputs' times into its output, and an erasure's copies are merges of one file.

| Where a merged file keeps them | Verdict |
|---|---|
| In its footer, as a flush does | Not built. By arithmetic, 256 flushes of 16 buckets make 1 MB, and a quiet table's file grows by an entry for each write, past the 16 MiB that compaction reads. Every query reads the footer. |
| In a block for each bucket after the row groups | Built. The footer names the blocks, no engine reads them, and a follower fetches only its bucket's. A merge makes one more request for each large merged input. |
| In one object that the erasure writes | Not built. It would spare tables that are never erased, but an erasure would have to open days of flushed files first. |
| Thinned, say to one a second | Not built. A record's timestamp would still change. |

A block is decoded a pair at a time, and its size counts against a merge's memory. So a file whose times reach 12 MiB is not merged again.

Carrying the times was not enough. A search began at the last mark before its time, where the first row used to count as late enough. With true times it would have read up to a day of rows. So the footer also has each block's latest time, and the search looks in the blocks.

**Cost:** about 2 to 3 bytes for each bucket and part of the log. I did not time merges.

**Left:** The times of erased rows can stay in a block. Leaving them out would take each omitted row's bucket and offset, and the gaps between the other rows show nearly as much.

## The rows of 0.5.0

Those never had a time stored. They have the one in their flushed file's name, and after an erasure they had their mark's. Files that 0.5.0 merged do not say which flush a row came from, so only the erasure can save these times.

| Option | Verdict |
|---|---|
| Give such rows their marks' times from the upgrade on | Not built. The erasure would change nothing, because every time would be wrong already. |
| Let the erasure take those offsets from followers | Not built. A consumer that lags would lose rows to spare it a wrong time. |
| Read the times from manifests | They bound the offsets of all a file's buckets together, which does not place a row. |
| **Open the expiring flushed files, and save their times in pages that the root names** | Built. Files without times come first, so the search ends after 64 that have them. |

An erasure of a table without such rows opens at most 128 more footers. By arithmetic, five days of an old table with eight owners are two million, or about an hour, and only the first erasure pays that. Pages are named by their content, so a second try leaves no orphan. A search by time looks in them too, or it would read from the last mark on. Rows that an erasure by 0.5.0 left keep their marks' times, as their files are gone.

`StampSearchTest.theRowsOfAnEarlierReleaseKeepTheirTimesThroughErasures` covers two erasures, with and without compaction.

## A second fault: a search skipped the rows of 0.5.0

On a store that 0.5.0 had written, 44 of 60 searches gave a later offset than the first record at the time, or none.
Such a row's time is the end of the second in its file's name, which is mostly later than the version that added it. The search ruled versions out by their own times. It now allows them that second.

**Tests:** `StampSearchTest.rowsKeepTheirTimesThroughCompactionsAndErasures` and `findsTheRowsOfAnEarlierReleaseAtTheirTimes`, and `FileLayoutTest.mergesKeepTheTimesOfRowsWhoseFilesInterleave`.
