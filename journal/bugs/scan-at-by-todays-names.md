# `firth scan --at` skipped files by today's column of a name

**Found by** the test of the clients. After `km` had been renamed and another column had taken its name, `--at V --where km=1` found no row, though V showed one. After one rename it gave a stack trace. Both needed V to be the latest version.

**Cause.** Iceberg's Java library reads a snapshot by its own schema, but binds the filter to that schema only if the snapshot is not the current one. A change of columns makes no snapshot.

**Fix.** `TableAtVersion` gives the library specs that are bound to the version's schema, whichever version it is.

**Test.** `tests/test_scan_at.py`, with renamed, dropped and partition columns, and a later spec.

**A regression**, found by the test of the fixes. At first every spec was bound, and binding checks names. A later partition field with a name that another column had at V made each `--at V` fail.
Now only the specs of the version's manifests are bound, which costs a read of the manifest list. The same test has such a field.
