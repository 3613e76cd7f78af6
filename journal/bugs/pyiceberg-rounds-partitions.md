# A PyIceberg delete changed another row's double

**Found by** the test of the clients. In a table partitioned by the identity of a `double`, an acknowledged 0.1 read as 0.10000000149011612 after PyIceberg had deleted another row.

**Cause.** PyIceberg 0.11 reads that value of a manifest as a `float`, and writes it back when it copies the manifest. Engines take the column from there.

**Fix.** In tables with such a partition, an engine's commit is refused if a file that it keeps has another partition than in the parent snapshot (`KeptPartitions`).
Refusing the partition itself would stop tables that work with Spark.

**Test.** `tests/test_rounded_partitions.py`. **Cost.** Commits to such tables read the manifests that they replace. PyIceberg's own filters on that column still miss rows.

**A fault of that fix,** found by its check. Once a partition's column has been dropped, Spark writes null for it when it copies a manifest, so its deletes were refused.
Only the doubles whose columns are still in the table are now compared. Test: `DroppedPartitionColumnTest`.
