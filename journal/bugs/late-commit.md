# A paused node made a commit, or a purge, that its client had given up

**Found by** the test of the fixes for drops. `firth table alter --set` left a paused node, succeeded through another, and the setting was changed again. The node woke and made the first request, and retention then deleted rows.
Likewise a purge that another node had refused was made by the woken one, once the table allowed it.

**Cause.** [The check for a request that has waited](late-drop.md) was made only for drops without a UUID, as if the only harm were to hit another table.

**Fix.** Every drop and every commit to a table is refused if its client has hung up, or the node has just woken. A commit gets 409, since it has surely not been made, and engines then try again.

**Cost:** commits through a node are refused for 2 s after it wakes from a pause.

**Tests,** in `LateDropTest`: `aCommitWhoseClientHasHungUpIsNotMade` and `aDropThatNamesItsTableIsNotMadeOnceItsClientHasHungUp`.

## A commit that the node had begun

A node that was paused after this check, or whose offer was held up on its way to the committer, still made the commit on top of whatever had come since.

**Fix.** A commit names the head's `definition` from the read before the check, and is made only on that. Every engine's commit moves it. So one that was given up is made before all later commits or never, with no clock involved.
If it was overtaken and its client still waits, the node reads, checks and offers it again. Creates were tied to their vacancy already but lacked the check, and so did the calls on namespaces.

At first, commits that raced could then not share a swap. The test of that fix sent 32 at once, which took 15 s, and six or seven got 409; 0.2.0 had made them all in a second.
Those that name the same definition now share one, in the order in which their clients were last seen waiting. One that was given up was last seen before any later one was sent.
That alone changed nothing: the first to be offered again got a swap to itself, and overtook the rest each time. After refusing several, the committer now waits two trips for them all.

**Cost.** Creates get 503 for 2 s after a node wakes.

**Tests:** `LateCommitTest`. Its racing commits are 32, as a head remembers no more changes than that; we have not tested more at once since the fix.

**No fix.** A node can be paused between its last check and its put. If nothing else changes the table, that put lands when it wakes. A client that has had no answer, or 500, must take the outcome for unknown; any later commit settles it.
No check can close that, since a pause can follow the last one, and the store's put knows no deadline. Nor would it help: a commit that is made and whose answer is lost looks the same to its client.
It breaks no promise, and Iceberg's clients report it as a commit whose state is unknown. `aCommitThatWasGivenUpIsNotMadeThoughNoOtherFollows` shows it, and is expected to fail.
