# The heap's test failed when a consumer met a record over its limit

**Found by** CI, once in about ten runs. `test_a_node_of_1200m_outlives_the_largest_requests_of_every_kind_at_once` got `MSG_SIZE_TOO_LARGE` from a Kafka fetch.

**Cause.** The test was wrong. It writes rows of 33.5 MB while consumers read from random offsets. On a node of 1200m, the manual limits a fetched record to a fortieth of that, or 31.5 MB, and names this very error.
A consumer reads for 3 s, and the large writes nearly always take longer, so the two seldom met. A fetch at such a row's offset got the error four times of four.

My first guess was that a passing shortage of memory had been reported as final. `BatchMemory` compares only with what one claim can ever get, so that was wrong.

| Option | Verdict |
|---|---|
| Serve the record | A fetch holds the row, its JSON and the batch. One copy less would fit this row, but not one whose JSON is larger than itself. |
| Allow the error in the test | It would then pass if small records were refused too |
| Allow it only at a row over the limit | Taken |

**Fix.** The test notes where each such error came, and checks against the table that the row there is over the limit. It also fetches one of those rows on purpose, so that every run meets the case.
