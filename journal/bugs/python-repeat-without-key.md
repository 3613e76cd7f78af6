# The repeat of a Python row that was rescued for its key got `id_reused`

**Found by** the test of clients and connectors, on 0.4.0. A dict lacked the optional key and was rescued. Once a column had been added, its repeat was refused, and `written` was false.

**Cause:** Python did not check the key, so the dict went as Arrow data with all current columns. The rescued text was that row, nulls included, and so changed with the schema.

**Fix:** the converter requires the key, as Java's does. Such dicts now go as typed JSON, whose bytes do not depend on the columns. Leaving nulls out of the rescued text on the node would change the digests of rows that are stored.

At first this broke another repeat: a row that 0.4.0's client had stored has the old text, and the new client's repeat of it got `id_reused`. So refused JSON is now also compared as Arrow data.

**Cost:** one more comparison for such a refusal. A row that 0.4.0's client stored is still refused once a column has been added

**Tests:** `test_a_row_without_its_key_that_was_stored_from_arrow_data_stays_a_duplicate`, `test_rows_that_were_rescued_for_their_key_stay_duplicates_when_columns_are_added`.
