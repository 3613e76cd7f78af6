# A small schema with a long struct name ended a node

**Found** by the test of the operator's tools, with a plan of 458 kB: a struct with a name of 200,000 characters and 4,000 fields.

**Cause.** Iceberg's library indexes each field by its whole dotted name, and the body was charged for the name once. It does the same for each path through a name mapping, whose aliases multiply.

**Fix.** `SchemaSize` counts those names from the JSON, before anything is built, for plans, creates, commits and a given name mapping. Past the limit the call is refused.

**Test.** `LongNamesTest`.

**Cost.** A new limit of 4,000,000 characters, which is 130 for each of 30,000 columns. A table that is already past it takes no new schema that is too.
