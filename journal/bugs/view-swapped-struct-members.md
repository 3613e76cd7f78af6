# A view gave a struct's members under each other's names

**Found by** the test of tables, on 0.6.0. After `rename --replace` by a table whose struct had its members in another order, as an import of JSON infers them, the view's `pos.lat` was the longitude, in Spark and in Trino.

**Cause.** The view's SQL named only top-level columns, and both engines cast a struct to the view's stored type by position.

| Option | Verdict |
|---|---|
| Refuse a `--replace` whose structs differ in order | A drop and a create, or a moved column, would do the same harm, and tables without views would pay |
| **Build each struct from its members' names in the SQL** | Chosen, also inside lists and maps. A null struct stays null. |

**Cost.** The view's nested members are all optional, since Spark cannot tell that a built one is never null. An engine may read a whole struct for one member. Views that 0.6.0 made keep their SQL until they are made again, and SQL that a user writes is the user's.

**Test.** `tests/struct_views.py` runs in Spark and in Trino, with required members, a list, a map and a null row.
