# A list of tables during a rename showed both names or neither

**Known from** [the design of renames](../decisions/views-and-renames.md). A list reads each head at another moment.

**Fix.** The catalog lists the heads again, reads those whose ETags have changed, and repeats that until no name changes (`StableListing`). Streaming tables are swapped all the time but never renamed, so they are not read again. To read every head twice would have doubled a list's cost.

**Cost.** One more list of keys. While names keep coming and going, the eighth reading is returned, since a refusal would fail lists beside any job that makes many tables.

**Test.** `ListDuringRenameTest` starts a list every 100 ms through six renames, among 100 tables.
