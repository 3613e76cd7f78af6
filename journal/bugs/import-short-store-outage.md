# An import gave up in a short outage of its inputs' store

**Found by** the test of retries, on 0.4.0. The manual promises two minutes. Planning gave up after about 15 s, and a worker after 84 to 89 s.

**Cause:** requests to the store counted ten tries, and not time.

**Fix.** A request is repeated until a try that began over two minutes after the first has failed.

**Cost:** an `--input-endpoint` at which nothing listens takes two minutes to be reported.

**Test:** `FindingInputsTest.anOutageIsWaitedOutHoweverManyTriesItTakes`.
