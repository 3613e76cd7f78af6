# A row that no column could mend still chose a type

**Found by** the check of [the fix for new columns](odd-rows-chose-new-columns.md). A table added fields and rescued rows. A write had `{"x": "n/a", "_file": 1}` and then `{"x": 2}`. The first row is bad whatever is added, but it made `x` a string, so the sound row was bad too, as were all later ones. A row with `[1, "a"]`, or with a new field twice, did the same.

**Cause.** A row was judged only by the columns that the table had, and never by its new fields.

**Fix.** A row with a field that cannot be a column, or that contradicts itself, chooses after all others. Giving it no columns at all was less code. But a refusal would then name its first new field in place of the one at fault, and a fleet whose every row has such a field would get no columns.

That earlier fix had just this flaw for a row without its key or a required value. It added no column, so a strict table answered that the new field had none, and advised a token with `evolve`. The refusal names the missing value again. A rescued row's `_bad_reason` still names the new field, since a retry is compared by it.

**Left as it is.** A whole number of over 38 digits makes the column a decimal and the fractions bad. Ignoring it would make a `double`, which would round it in silence.

**Open.** Only the catalog knows that it refuses the dotted name of a dropped column's member, so a row with one can still choose another field's type. `AddedColumnsTest.aRowWithSuchANameChoosesNoOtherFieldsType` is expected to fail.

**Tests.** `NewColumnsTest.aRowThatNoColumnsCanMendChoosesLast` and `ConversionTest.aRefusalNamesWhatANewColumnWouldNotMend`.
