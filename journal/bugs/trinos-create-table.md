# Trino's CREATE TABLE failed in a namespace without a location

**Found by** [trying Trino 476](../runs/known-faults-tried.md). It failed with "non-empty location", and left an empty table.

**Cause** (read in Trino's source). Without a location to ask for, Trino creates the table at once and does not stage it. It then lists the table's folder, and finds the first metadata file.

**Fix.** A load of a namespace that has no `location` gives one: `unused/NAME` under the cluster's prefix. It is not stored, and Firth still chooses each table's location.
The folder of the tables would not do, as an engine may delete what lies under a namespace that it drops.

**Tests.** `test_the_steps_of_trinos_create_table_find_an_empty_location`, which was expected to fail, and `test_a_namespaces_location_is_its_own_or_holds_nothing`.
Trino 476 itself then created, filled, replaced and dropped tables in such namespaces.

**Cost.** A namespace shows a property that nobody set.
