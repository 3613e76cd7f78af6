# Erasures that overlapped took followers' offsets

**Found by** earlier tests, two of which were expected to fail. If an engine or retention had removed a file, and two erasures of the table were under way, followers lost every offset up to that file, and starts by time after it. An erasure takes hours, so two a day are enough.

**Cause.** An erasure keeps such files for followers as copies without its rows. Beside another erasure it made none, for three reasons that were never told apart.

| Danger | What guards it now |
|---|---|
| This expiry takes the engine's files that show which logged rows the other must leave out | If an erasure's version among the expiring ones removed such a file, the copies are marked, and the other gives them up |
| Copies that were made before the other's expiry bring its rows back | An expiry already moves the head past a root's usual deadline. A large table's root has a longer one, so the commit also fails if the history has got another root since. |
| The other's search for leftovers deletes copies that are not committed yet | It reads them, and spares those without its rows unless it is the only erasure |

A node of 0.6.0 has none of these guards, so this waits for level 8.

| Option | Verdict |
|---|---|
| Let erasures take turns | Each would stay in queries for ten minutes for every one before it. Not built. |
| Expire together, with copies that lack the rows of all | It would cover engines' files too, but one erasure that is blocked or keeps being joined by others would hold up the rest. Not built. |
| **Let each copy the copies of the one before** | Chosen. Erasures that follow each other do that already. |

**What is left.** If both erasures rewrite a file that an engine wrote, as after Spark's copy-on-write, and [the second began before the first had done so](erasure-took-its-own-rewrite-for-anothers.md), the second still gives the copies up. `ReplayTest.erasuresThatOverlapAndBothRewriteAnEnginesFileKeepItsLoggedRows` is expected to fail.

An import that is planned just as an erasure ends can still lose a list of inputs that it shares with a closed import. Lists are named by their contents, and the store has no conditional delete, so a look before the deletion can always come too early. It fails aloud. A fix would have the import look for the erasure's marker after storing its plan, and then store the list under a name of its own. That changes the format of plans, and I did not build it.

**Tests,** in `ReplayTest`: `erasuresThatOverlapKeepTheOtherRowsOfADeletedFileAndNoneOfTheirOwn`, and the two that are no longer expected to fail. `aRowThatWasUpdatedToMatchIsNotKeptByAnErasureThatExpiresFirst` fails without the first guard. `aCopyThatWasMadeBeforeAnotherErasuresExpiryIsNotKept` brings about the second danger, but passes without the new check, since its table is small. No test aims at the third.
