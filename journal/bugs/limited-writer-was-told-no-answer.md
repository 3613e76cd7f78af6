# A Python writer behind a rate limit failed with "no answer"

**Found by** the test of a new user's path. A robot had more rows waiting than its key's limit passes in two minutes. Its writes failed with "Gave up after 120 s: no answer", and nothing named the limit.

**Cause.** The node slows such a stream by not reading it, and said nothing.

**Fix.** Its sign of life names the limit, at most twice a second, and the client gives that as the reason. Earlier clients ignore the field. `firth status` still does not mark such a sender, as nothing is refused.

**Test:** `test_a_write_that_is_given_up_behind_a_rate_limit_names_it`.
