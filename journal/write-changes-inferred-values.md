# `firth write` changes values that an import refuses (open)

Found by the test of the fixes for files. In an inferred `long`, 01067 becomes 1067. Only imports read `firth.inferred-columns`.

A token with only `write` cannot load the properties, so a fix needs the flag in the description that writers get. None was tried. Expected to fail: `test_a_write_does_not_change_a_value_of_an_inferred_column`.
