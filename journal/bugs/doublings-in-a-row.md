# Doublings in a row kept writers waiting for all of them

**Found by** the check of the clients' record. With no fault, a loop that doubled a table from 1 bucket to 1,024 kept a Python writer waiting for 23 to 31 s, and HTTP for 13 to 21 s.

**Cause.** A doubling ends with a swap of the head. Its buckets then still need owners, and a waiting write must be turned back, split anew and sent again. The next doubling closed the buckets before that.

**Fix.** A commit that doubles a table again first sees the last doubling through, asks every bucket's owner a question that only one that takes writes answers, and waits 2 s, the longest pause of any route or client. After 15 s it goes ahead anyway.
The same loop now keeps the Python writer waiting for 6.0 s at most, and HTTP for 5.4 s.

| Option | Verdict |
|---|---|
| Hold back the answer to the last doubling | A second operator, or a client that has timed out, does not wait for it |
| Refuse the next doubling for a while | Iceberg's clients try four times within a second or two, and a plain loop would fail |
| Keep the time of the last doubling in the head, and wait only if it is near | It saves 3 s of a command that a table sees ten times at most, for a new field |

**Tests.** `StackedWaitsStoriesTest.writesThatWaitedForOneDoublingAreAnsweredBeforeTheNextBegins` failed in 30 of 30 seeds before, and holds for 200. We first wrote it with a limit of 8 s, which only 3 of 30 broke, as the simulation's streams come back faster than real clients.
`tests/test_doublings_in_a_row.py` passes as it was, with ten doublings and a limit of 8 s. As it takes 104 s, we cut it to five and a check of order. The check of the fix found that weaker, and we put it back.

**Cost.** Every doubling but a table's first takes about 3 s longer, in which writes go on. The loop takes 59 s. A doubling that is asked for during another now waits for it, where it got `conflict`.
