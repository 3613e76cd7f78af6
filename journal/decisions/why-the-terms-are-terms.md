# Why each term of the promises cannot be ruled out

The [terms](../../docs/guarantees.md#terms) claim that nothing which reaches Firth tells those cases from correct use. We checked each claim, by naming the correct use that looks the same.

| Term | The correct use that looks the same | Where |
|---|---|---|
| A part that was cut short is reported as `uncounted` | A part that has only those rows | [A short part](../bugs/import-short-part.md) |
| A job runs again with `append` or other inputs | A job that means to add the same rows again | [A job that is run again](../bugs/import-run-again.md) |
| Rows are loaded again from an edited or compressed copy | A new file that has equal rows, such as another robot's | [Twins](../bugs/import-twin-taken-for-moved.md) |
| A late request reaches a new table of the same name | A request for the new table | [A late drop](../bugs/late-drop.md) |
| An earlier try lands after a refusal | A sender that changes the table, and sends the write again | [A late try](../bugs/refused-try-and-a-late-one.md) |
| A commit without an answer is made later | A slow commit whose client still waits | [A late commit](../bugs/late-commit.md) |
| A client takes a copy for its cluster | A restart of every node | [A copy](../bugs/client-accepts-a-copy.md) |
| The store loses the end of a log, and all who knew it have died | A node that died a moment earlier | [The last segment](../bugs/last-segment-lost.md) |
| A write is acknowledged on a disk that is swapped during it | A sound store, which gives the same answers | [A swapped disk](../bugs/disk-swapped-between-heartbeats.md) |

Three claims did not hold as they stood:

- The loss of a table's last commit was a choice of cost, and [is fixed](../bugs/unmarked-version-left-the-log.md).
- A write on a swapped disk cannot be prevented, but its loss did not have to be silent. It is now named if its node lives.
- A stream from a time in thinned history follows from our choice to thin it. It rests on [an attempt that failed](../bugs/stream-from-a-thinned-time.md), and not on a proof.
