# A map's value or a list's element gets a new ID

Found by the test of the core. A hand-written schema did so, and PyIceberg could no longer read the table, or read old lists as null. `StreamRules` took the member for a new optional column.

Only a struct can now gain a field. A lead from the same test, that `remove-schemas` and `add-schema` in one commit give a used schema ID other columns, did not show: Iceberg's library leaves the table without a current schema, which got 500. That is now refused, and so is any change to what an ID stands for.
Test: `DefinitionRulesTest.theMembersOfAListOrAMapKeepTheirIds` and `aSchemaIdCannotComeToStandForOtherColumns`.
