# An erasure trusted a key that came from a write's ID

**Found by** piping CSV with the short line `victim,2` into a table that rescues bad rows. `firth erase --where robot=victim` then ended as `erased`, with 0 rows, and the line stayed in `_bad_row`.

**Cause.** A bad row whose key cannot be read takes it from an ID like `KEY:N`. That is right for a robot, but a gateway's ID gives `gateway`, and a pipe's gives `java`. [The earlier fix](erasure-missed-rescued-rows.md) doubted only a null, zero or empty key, and its test wrote without an ID. So any torn line of a gateway was missed, in JSON too.

**Fix.** A bad row is also an obstacle if its original holds the key that the condition names, unless the key's field is there with the stored key. My first fix stopped at that, and still missed a torn line with another row joined to it, whose columns have the first row's values. So a column of any kind is now doubted if its field occurs twice. In a table that rescues rows, an identity partition no longer excuses a file, which costs a read of `_bad_row` in other writers' files.

| Option | Verdict |
|---|---|
| Take no key from an ID, or mark such rows | Changes what a repeat is compared with, and does nothing for stored rows |
| Doubt the key of every bad row | `robot=1` would name another robot's row with `"n": 1`, and every binary row would block every erasure |
| Trust a key that is anywhere in the text | A log line with a stack trace holds `java` |
| **Trust a key that the text has as its field** | Chosen |

**Limits.** In a binary original only a string key under `=` is looked for. A Kafka record whose key is not also in its value is named if that value holds the erased key, which costs a look and no data.

**Tests:** `ErasureTest.soIsOneWhoseKeyCameFromItsGatewaysWriteId`, `soIsATornLineThatAnotherRowWasJoinedTo`, and three more rows in `rescuedRowsThatCannotMatchStayAndAreNoObstacle`.
