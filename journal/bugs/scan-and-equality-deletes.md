# `firth scan` misread equality deletes

**Found by** the second test of the clients. After a delete by a struct's member, `--count` said 0 of 3 rows, and `--select` gave none. Once a delete's column had been dropped, every scan failed.

**Cause:** Iceberg's delete filter adds a missing column to the projection at the top level, and only from the schema that it is given. A member added so is null in the rows and in the deletes alike, and so matches everywhere.

**Fix:** `DeletedRows` reads a delete's columns by themselves, in the latest schema that has them, and gives positions. Widening the one projection would not do for a dropped member of a selected struct, or a name that another column has taken.

**Left:** Spark has the first fault too, in the same library.

**Cost:** one more pass over those columns of a file, for each set of columns that its equality deletes use.

**Test:** `test_deletes_by_members_and_by_dropped_columns`.
