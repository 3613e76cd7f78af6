# A repeat is refused once its names belong to other columns

Found by the first run of `test_values_stay_with_their_names`. After two columns had swapped names, a true repeat got `id_reused`: it was compared with its first try by field IDs, and writers go by names.

`Retries` now encodes a repeat by names first, then by IDs, and then with one or two columns by another of their names, up to 256 tries or 4 MiB. Only a table in which a name has had two columns needs more than one.
So an ID that comes back with its values exchanged between such columns passes for a duplicate. Test: `RetriesByNameTest.aRepeatMatchesItsFirstTryAndOtherRowsDoNot`.
