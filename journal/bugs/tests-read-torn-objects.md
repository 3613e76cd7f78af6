# Tests read objects torn

**Found by** CI, which refused a commit because `hold_of` in `test_outside_engines.py` got JSON that was cut off.

**Cause:** pyarrow's S3 files ask for an object's size in one request, and for that many bytes in another. The table's head was replaced by a longer one in between. `open_input_stream` does the same as `open_input_file`. The store is not at fault.

While another thread replaced an object with one of 19 and of 109 bytes in turn:

| Reader | Torn reads of 200 |
|---|---|
| `open_input_file` | 103 |
| `open_input_stream` | 116 |
| One GetObject | 0 |

**Fix:** `DevCluster.get` reads in one request, and `DevCluster.objects` passes over only what has been deleted since the listing.

**The same mistake elsewhere:**

- `test_consumers.py` read a lease that Spark's stream renews.
- `test_erase.py` searched every object for erased values. A torn read could hide one, and it passed over any error on an object that is not Parquet or Avro. It is stricter now.
- The tests of restores copied or refilled the store just after they had killed a node, whose last requests can still take effect. They now copy until two copies agree, and restore until the store equals the backup.

The audit reads changing objects in one request already. The Python client reads no object that changes, and the manual's backup script runs while the nodes are stopped.
