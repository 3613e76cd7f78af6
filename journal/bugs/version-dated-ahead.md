# A starting node dated versions ahead

Found by the test of the core. A node restarted with a clock five minutes fast, and rescued a row before it had read the store's clock. That version and all later ones were dated five minutes ahead.

**Cause.** The node trusted its own clock until the first reading, and dates only rise. History expires by the same time.

**Fix.** [Nodes run on the store's clock](../decisions/nodes-run-on-the-stores-clock.md). A node joins only after its first reading.

**Test.** `WrongClockStoriesTest.aNodeThatStartsWithAWrongClockDatesNothingByIt`.
