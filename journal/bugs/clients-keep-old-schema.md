# Open writers lose or round values after a change

Found by the test of the clients. An open Python or Java writer sent values to a dropped or renamed column, and rounded doubles for a column that was no longer a float. No answer told them that their schema was old.
The manual also let a write in an old schema be taken without a dropped column's values.

Both clients now name their revision, and convert a copy of the caller's values again when they are turned back. Rows that come encoded are refused if they have a value for a lost column (`OtherSchema`). See [table-revisions.md](../decisions/table-revisions.md) for the fix and its costs.
Test: `test_values_stay_with_their_names`, and `ChangedTableTest.encodedRowsOfAnOldSchemaAreTakenUnlessTheyHaveAValueForALostColumn`.

The first version refused Python dicts that had `None` for a column dropped meanwhile, which an existing test caught.
