# `firth write` changed values that an import refuses

Found by the test of the fixes for files. In an inferred `long`, 01067 became 1067. Only imports read `firth.inferred-columns`.

A token with only `write` cannot load the properties, so the description that writers get now has `inferred_columns`. Files and pipes are then read as an import reads them.
Test: `test_a_write_does_not_change_a_value_of_an_inferred_column`. Cost: one field.
