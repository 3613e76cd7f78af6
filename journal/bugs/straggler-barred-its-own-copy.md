# A slow put barred its own copy, and stopped a cell for five seconds

**Found by** the runs of [one cell on separate machines](../runs/a-cell-with-shorter-waits.md). Four seconds after a takeover, the log of the hot bucket's heir stood still for about 5 s, which is what one put in 1,000 takes on that store. Every gateway waited for it. All owners' windows shrank meanwhile, and the cell needed 20 s to recover. Writes waited up to 12.6 s.

**Cause, by reading.** That run had no log of its puts, so this is the likeliest cause and not a proven one. A backlog's segments of 8 MiB are often a little late, and three copies of those spend the budget for hedges. A put that is twice overdue may then borrow one. But by that time its own lateness has marked its key as slow, and no large copy goes to a slow key. So it waited to the end. In three runs with such logs, none of 219,000 segments took over 2 s, so it needs a spent budget.

**Fix.** A large request gets its first copy in spite of that mark, if its key was not slow when it began, and a later large request has been on time. The budget still bounds the copies.

I first gave small requests the same, although they get a copy after 3 s in any case. Where keys are slow, they then borrow from the budget that commits need for their drafts, and `CostsTest` had a row of 10.06 s. My second version did not ask for a later request on time. On full nodes and thin links all puts are late, and the copies then added to the load: rows took 9.7 to 10.6 s in three seeds of `OverloadTest`'s many tables, against 8.4 to 9.1 s without it, and 8.3 to 9.2 s now. A flood in `CostsTest` missed too. Both tests are unchanged.

**Test.** `HedgingTest.aStragglerGetsItsCopyThoughLatePutsHaveSpentTheBudgetAndOthersOvertakeIt` failed without it.
