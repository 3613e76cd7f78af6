# Consumers skipped records that were within their retention

**Found by** the test of the clients, and again by the record of clients' requests. With no fault and a `retention.ms` of 15 minutes, a Kafka group skipped 308 records that were 7 to 10 minutes old. A follower got `offset_not_kept` for a row of 40 s, under a history of 60 s.

**Cause.** History keeps the first version of each slot of time, and joins the rest of the slot into synthetic snapshots. Those were kept only as ancestors of something behind a retained version. Once the slot's first version was too old, the next retained one became the start of history, and its root took in the whole joined run, however young. Followers cannot read what lies in a root. So rows went up to a slot early: ten minutes, an hour or six hours.

| Option | Verdict |
|---|---|
| Keep the last true version before the limit | Right, but that version and its files outlive the age limit by up to a slot. Not built. |
| **Keep the oldest snapshot that is not too old, if it is a joined one** | Chosen. The true version expires on time, and the root ends just before the run. Roots could already precede a synthetic snapshot, for young removals. |

**My first fix was incomplete,** and its test passed at one hour of the day and failed at the next, since the limit's steps fall by the clock. A root took the number just below its child's. A joined snapshot has the number of its last version, so the root claimed versions whose rows it lacked. It now has the number of the version that it stands for. Reading that code, I also saw that a young root could pass for the oldest young snapshot, and so leave the run behind it unguarded. The test now varies how often the table is compacted.

**Cost.** The files that a joined run appended stay until its last version is too old, which is up to a slot longer than before. Rows that an earlier release has put into a root do not come back for followers.

**Test:** `HistoryTest.noRootTakesInAVersionThatIsWithinTheAgeLimit`. Without the fix, roots took in versions of 462 s under a limit of 900 s, and of 2.6 hours under 3. A fourth case, of seven days, passed without the fix, since the limit's steps of a fifth hid a slot of six hours, so I took it out.
