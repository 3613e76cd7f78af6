# A paused node made a commit, or a purge, that its client had given up

**Found by** the test of the fixes for drops. `firth table alter --set` left a paused node, succeeded through another, and the setting was changed again. The node woke and made the first request, and retention then deleted rows.
Likewise a purge that another node had refused was made by the woken one, once the table allowed it.

**Cause.** [The check for a request that has waited](late-drop.md) was made only for drops without a UUID, as if the only harm were to hit another table.

**Fix.** Every drop and every commit to a table is refused if its client has hung up, or the node has just woken. A commit gets 409, since it has surely not been made, and engines then try again.

**Cost:** commits through a node are refused for 2 s after it wakes from a pause.

**Tests,** in `LateDropTest`: `aCommitWhoseClientHasHungUpIsNotMade` and `aDropThatNamesItsTableIsNotMadeOnceItsClientHasHungUp`.

**What is left.** A node that is paused after this check, in the few trips before its swap, still makes the commit when it wakes. `firth table alter` sends a commit to a second node after a silence, and states no requirement that would make the first fail.
