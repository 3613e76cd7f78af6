# A node took reported files with damaged pages, short chunks, or bounds that hide NaN

**Found by** reading, and [the study of Parquet](../decisions/parquet-in-every-engine.md). **How it showed.** The import committed, and then engines failed on the table, or PyIceberg's `is nan` found nothing.

**Cause.** A node read only footers. None of the three shows there.

**Fix.** The reading that checked a stated partition now covers every chunk (`PageCheck`). Neighbouring chunks share a read of 8 MB, since a request for each would take minutes for a wide file.
Bounds of floats are refused only where their chunk really has a NaN, so most of pyarrow's and Spark's default output still passes. No manifest could mend such a file: engines prune row groups by its own footer.
A report with `"check_pages": false` skips this, as those of `firth import`, Python's `write` and the benchmark do. They have a queue of their own, and so do not wait behind the others.

**A danger that came with it.** Parquet's decoders make arrays of whatever length a page names, and a node exits when it runs out of memory. Four damaged bytes would have ended each node that the report was repeated on.
`BoundedPages` checks those counts first, for `firth import` too. It is made for damage: a file whose footer and pages agree on billions of values can still ask for too much.

**Tests.** `test_import_pages.py`, `test_a_node_takes_no_page_that_cannot_be_decoded`, `test_pyiceberg_finds_the_nan_in_a_reported_file`, `DamagedCountsTest`.

**Cost.** Every byte from one's own workers crosses a node's link, and is decoded on the half core that compaction also uses. A report of many GB outlasts the clients' two minutes.
Such a program needs more parts or `check_pages`, and one that writes NaN under bounds must leave the bounds out. Pages of over 128 MB, or a sixteenth of the heap, are refused.
