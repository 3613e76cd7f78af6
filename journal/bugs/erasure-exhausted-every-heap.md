# An erasure in a file of 2 MB ended every node in turn

**Found by** the test of upkeep, erasure and engines, on 0.4.0. pyarrow had put 1,000 masks of 1 MiB into one page. Three nodes of 2 GB ran out of heap within 46 s, and so did a new one.

**Cause:** only compressed bytes were limited, and the reader then expanded whole pages, for up to 32 files at once. The import had copied the page as it was.

**Fix:**

- An erasure [claims each page's decoded size first](reported-pages-exhaust-the-heap.md). A page that can never fit is an obstacle. Footers, sets of positions and the copy are claimed too.
- The importer splits pages of over 16 MiB, in mapped memory if need be, so that this file can now be erased.
- Parquet's writer looks at a page's size only every 100 rows or more. For bytes and lists it now looks after each row.

The importer holds converted pages on its heap. So it does not split them in row groups that take over a quarter of that, which would otherwise end imports that work today.

**Cost:** the importer converts chunks with large pages, which it used to copy. A node of 2 GB cannot copy a value of over 33 MB.

**Tests:** `ForeignFileErasureTest.aPageThatTheHeapHasNoRoomForIsAnObstacle` and `moreRowsThanTheHeapCanNumberAreAnObstacle`, and `UnsafePagesTest.aLargePageIsSplitEvenIfTheHeapCannotHoldIt`.
