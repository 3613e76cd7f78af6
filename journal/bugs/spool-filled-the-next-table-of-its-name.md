# A spool's old rows entered a new table of the same name

**Known from** the list of terms. A robot that was offline while its table was dropped and made again sent its backlog to the new one.

**The hard part** is which rows are old. A spool learns of the new table only when it sends, and a row that was written a second ago belongs there.

| Option, by reasoning | Verdict |
|---|---|
| Set aside all that is in the spool when it learns | Every robot of a fleet would have its first good write refused |
| Set aside what has waited through a failed attempt | A session retries for two minutes before an attempt fails |
| Store the time with each record | Robots' clocks are often wrong at boot |
| Ask how long ago the table was dropped, and compare with how long ago each write was made | Chosen. Only durations are compared. |

A node takes the drop's time from the last put of the old table's bucket records, which it already lists to tell a drop from a restore. The spool keeps its own times in memory, so all that an earlier run left counts as old. Such writes are set aside, reported, and can be resent.

**Not covered:** a spool that has never had a write acknowledged knows no table, and a node of 0.6.0 gives no time. Both send by name, as before.

**Tests:** `SpoolRecoveryTest.writesFromBeforeADropDoNotEnterTheNextTableOfTheName`, and its namesake in `test_spool_recovery.py`.
