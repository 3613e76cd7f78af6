# An erasure deleted manifests that a stopped sink had yet to commit

**Found by** reading, in the second test of an operator's work. A unit test confirmed the deletion. It was not tried with Flink.

**Cause.** An erasure discarded every earlier file under `metadata/` that no version reached, since the catalog refuses a commit whose manifest is gone. But a sink's checkpoint can name such a manifest, and the sink cannot write those rows again.

**Fix.** Only Avro files with the names that Iceberg's libraries give to one commit's manifests and list are discarded unasked. Any other is an obstacle, which `force` overrides. Naming them all would stop nearly every erasure, since each stale commit leaves some.

**Cost.** Leftovers of an engine that names its manifests otherwise now need `force`.

**Test:** `ErasureFaultsTest.aFailedCommitsManifestGoesButAStoppedSinksIsNamed`.
