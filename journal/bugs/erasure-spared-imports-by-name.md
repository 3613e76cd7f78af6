# An erasure spared an aborted import after a rename

**Found by** the test of the tables. An import that was to make a table stopped at a bad line and was aborted. Another made the table, which was renamed. After an erasure, `firth import status` still quoted the line.

**Cause.** A plan of another name was spared unless its outcome had this table's UUID. An aborted creation has a UUID of its own, and so has a table that `rename --replace` has replaced.

| Option | Verdict |
|---|---|
| Have a table remember its former names | A new field in the head, which does nothing for earlier renames |
| **Spare a closed import only if its table exists and is another** | Chosen. Names no longer count. |

**Cost.** Any erasure removes the quoted text and the lists of inputs of all closed imports whose tables do not exist. At its end it reads every head twice.

**Test:** `ErasedInputsTest.neitherDoesOneOfATableThatIsGoneWhateverItsNameWas`.
