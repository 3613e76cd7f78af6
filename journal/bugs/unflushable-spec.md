# The catalog takes a spec that no flush can write

Found by the tests of the core, the formats and the engines. A partition field with the ID 100, two with one ID or one name in Avro, or `void` of a struct was accepted. The next row was acknowledged and never became visible, and its node dropped its state.

`TableRules` checked only transforms. It now builds the manifest's format for a spec that becomes current, and when a table starts to take streams, and refuses a nested source. A table that already has such a spec can be given another.
Test: `DefinitionRulesTest.aSpecThatNoFlushCouldWriteIsRefused`.
