# The Spark example committed a mix of an old and a new source

**Found by** the test of the clients. The job was killed half way, its source's times were moved by 400 microseconds, and the second run committed parts of both.

**Cause.** A row's checksum is a hash of its JSON, and Spark's JSON gives times to the millisecond.

**Fix.** The JSON has microseconds, for times with a zone and without. Spark's hash of the columns themselves would not do: it refuses maps, and passes over nulls.

**Test.** `test_the_least_change_of_a_value_stops_a_second_run`, which also changes nested times, a double, a decimal and bytes.
