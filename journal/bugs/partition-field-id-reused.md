# A new partition spec could give a field's ID to another

**Found by** reading. The catalog checked each spec alone. Iceberg's library merges the fields of all specs by ID, and throws on two that differ, so the table's metadata tables would have been unreadable.

**Fix.** A new spec is refused if an ID of it has another column or transform in any spec. `void` matches any transform, as in the library. Specs that a table has already are let be.

**Test.** `MetadataLimitsTest.aPartitionFieldsIdIsNotGivenToAnother`.
