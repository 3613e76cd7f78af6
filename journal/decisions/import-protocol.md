# An import's life, and why a commit does not grow with files

**Problem.** A commit of 100,000 files has 2 s at 50-200 ms a request, which is about ten round trips in a row. And no
repeated or delayed call may add the parts twice.

**Work moves to the report.** A node reads the footers and writes the part's manifest when a worker reports. The part's record
has a fixed size, so a commit is one listing, 200 reads at once, and the committer's usual swap. The names of a part's files are
needed only by the collector. In the part record they would have made a commit read about 4 MB, so they are an object of their own.
A test compares a cold node's commit of 200 files and of 20,000: the same number of requests. Timings are in [figures-0.1-speed.md](../runs/figures-0.1-speed.md#imports).

**Reopening.** The model showed that an open must read the head, then the outcome, and swap that same head. Opens go through the
table's committer, though, which swaps a later head. Either the committer reads import records, or the open carries proof.
The head counts the marks it has ever cleared, and an open is void if that count has moved. The committer knows nothing of plans, and
ten imports closing together cost an open a retry at worst.

**The outcome is not written into the plan**, as first designed. Kept apart, every record is written once, and can be cached without thought.

**Pinned inputs** for 100,000 files are about 15 MB. In the plan, every call would have read them. They are one object, and an attempt's answer
carries its part's range of it, which also gives workers in any language their task.

**A refused plan must not use up its ID.** The first version stored the plan before the table's rules had run, so after a misspelt bucket key the
corrected plan would have been "another plan". They now run before anything is stored.

**Collection** never goes by age. A worker that wakes after the first look can still write, so there is a second a day later, and a late
report asks for another. Files written later than that by a worker that never reports stay until the table is purged.
