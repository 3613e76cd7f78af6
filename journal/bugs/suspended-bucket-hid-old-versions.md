# An erasure missed an old version in a bucket with suspended versioning

**Found by** the test of the guards, on MinIO. The erasure ended while an old version of a record still had the name of a robot's file.

**Cause.** An old version was dated by the entry before it in the listing. While versioning is suspended, each put or delete replaces that entry, whose ID is `null`, with a newer one. The erasure itself put that record again at each try, so the old version always seemed to have been replaced too lately to matter.

**Fix.** A version behind a `null` entry counts from its own time, and a record is put only if it changes. The erasure also no longer deletes an index that is not there. Storing the IDs of all old versions would be exact too, but a busy versioned bucket has millions.

My first fix did so for every key, and the tester's case then never ended. A node's record and a table's head are overwritten all the time, so their old versions never seem old to a lifecycle rule either. Now only keys that can hold the table's values are awaited in doubt.

The same tester read that the time up to which old versions are awaited was set only once. It is now set again whenever the erasure finds another object to delete. That part has no test, as no store of the unit tests keeps versions.

**Cost.** In a suspended bucket, an erasure may also wait for a version that was replaced after it had ended its work.

**Test:** `S3StoreTest.datesAnOldVersionByItsOwnTimeIfItsSuccessorHasNoId`.
