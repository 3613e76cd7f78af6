# A second import changed values that the first would have refused

Found by the test of bulk imports. `--append` stored 01067 as 1067 and rounded 2^53 + 1, in columns that nobody had chosen. Only the first plan knew that they were inferred.

The table now has `firth.inferred-columns`, which later plans read. Unsetting it accepts the types. Refusing these values in every table would need no property, but the manual lets a chosen `long` take `01234`.
Test: `test_columns_stay_inferred_for_later_imports`.
Limits: the property is for the whole table, so it covers columns added later. Tables of earlier releases lack it, and nothing in them shows how they were made. Streaming writes, `firth write` among them, take a table's types as they are.
