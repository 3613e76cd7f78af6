# An empty list of lists of maps ended an import's Python process

**Found by** the check of the fixes for imports. `BulkImport.write` died of SIGABRT on a `list<list<map>>` that needed a cast and had no items.

**Cause.** Flattening such a column gives one without chunks, and pyarrow fails an internal check when it flattens that again.

**Fix.** One null list stands in for an empty column. Returning early would have skipped the check of its type.

**Test.** `tests/test_empty_nested_casts.py`, which aborts without the fix. **Cost.** None.
