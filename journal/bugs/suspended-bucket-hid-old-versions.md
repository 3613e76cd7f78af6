# An erasure missed an old version in a bucket with suspended versioning

**Found by** the test of the guards, on MinIO. The erasure ended while an old version of a record still had the name of a robot's file.

**Cause.** An old version was dated by the entry before it in the listing. While versioning is suspended, each put or delete replaces that entry, whose ID is `null`, with a newer one. The erasure itself put that record again at each try, so the old version always seemed to have been replaced too lately to matter.

**Fix.** A version behind a `null` entry counts from its own time, and a record is put only if it changes. Storing the IDs of all old versions would be exact too, but a busy versioned bucket has millions.

The same tester read that the time up to which old versions are awaited was set only once. It is now set again whenever the erasure finds another object to delete. That part has no test, as no store of the unit tests keeps versions.

**Cost.** In a suspended bucket, an erasure may also wait for a version that was replaced after it had ended its work.

**Test:** `S3StoreTest.datesAnOldVersionByItsOwnTimeIfItsSuccessorHasNoId`.
