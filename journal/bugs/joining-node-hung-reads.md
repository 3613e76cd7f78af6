# A node that lost the store as it joined hung reads

**Found** by reading. A node refuses reads at once when it has lost the store, so that clients ask another. That went by its heartbeats, and left out a node that had not joined yet, whose reads waited 30 s.

**Fix.** A node that has been joining for 2 s, and whose heartbeats do not land, refuses too.

**Test.** `JoiningStoriesTest`.
