# The Spark example ignored a cluster's own authority

**Found by** the test of a fleet's week. With `FIRTH_TLS_CA` set, as for `firth import`, `examples/spark_import.py` failed with `CERTIFICATE_VERIFY_FAILED`, after a whole pass over the data.

**Cause.** Its calls passed no TLS context.

**Fix.** It reads `FIRTH_TLS_CA`, and says that executors need that and the token.

**Test:** `test_the_spark_example_trusts_the_clusters_authority`, which gets that error without the variable.
