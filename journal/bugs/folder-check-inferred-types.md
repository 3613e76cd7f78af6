# JSON under a `key=value` folder was refused for its types

Found by the test of the fixes for files. The check for columns that are only in folder names had come to look at every file, and got their names by inferring types. Mixed values then failed with "give a --schema", though one was given.

It now reads only the names. Test: `OddInputsTest.aFoldersColumnIsFoundInJsonWhoseTypesCannotBeInferred`.
