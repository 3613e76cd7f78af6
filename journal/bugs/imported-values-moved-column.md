# Imported values moved to a new column of an old name

**Found by** the test of imports, on 0.2.0. A column of a file without field IDs was renamed, an expiry removed the old schema, and a new column took the old name. The old values then showed under the new column.

**Cause.** The refusal looked for the name only in the schemas that were still listed.

**Fix.** It also looks in the stored name mapping, which is what readers go by.

**Test:** `EnginesNamesTest.aNameThatOnlyTheMappingRemembersIsNotGivenToAnotherColumn`.
