# The Java client read a cursor twice

The test of the clients passed a view of an iterator, whose sixth row used a new column. The client looked the schema up and read the view again, so rows 1 to 6 were missing from an acknowledged write.

The rows are now copied as they are read (`Snapshot`). A plain list of them would have been wrong: a cursor may yield one map many times, and that had worked.

Test: `OutcomesTest.aCursorIsReadOnceThoughTheSchemaIsLookedUpAgain`.
