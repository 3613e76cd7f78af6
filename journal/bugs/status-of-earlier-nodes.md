# `firth status` ended in a stack trace on nodes of 0.5.0

**Found by** following the upgrade's steps on a real 0.5.0 cluster, with the new archive unpacked before the old nodes were stopped.

**Cause:** their answer has no lists of senders, groups or imports, and the command took those for granted.

| Fix | Verdict |
|---|---|
| Take a missing list for an empty one | The answer names no cells either, so every node would be called a spare, and lagging groups would look like none |
| Say in one line that the nodes are older, and what to use | Chosen. `--json` still prints their answer. |

**Test:** `StatusCommandTest.explainsWhyItCannotShowTheNodesOfAnEarlierRelease`.
