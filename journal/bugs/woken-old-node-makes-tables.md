# A node of 0.1.0 that slept through the upgrade could change a table under new nodes

**Found** by the test of the operator's tools: a node that was paused through the upgrade woke, created a table and committed to it.

**Cause.** An old node is kept from a table by its head's format, and an unused name has no head. Its new table kept format 1 until a new node's first commit. Until then the old node could drop it or change its schema, without the steps that protect acknowledged rows.

**Fix.** A node gives the head today's format before it adopts a bucket (`StreamTables.loadToOwn`). Imports and engines' commits swap the head anyway. So an old node can change a table only while the new release has put nothing in it.

**What cannot be fixed.** The old node can still make namespaces and tables, and change a namespace's properties. For a new namespace it reads only keys that do not exist, so nothing that we could store would stop it. Such a table is a sound one of format 1, and is served.

**Test.** `LeftoversStoriesTest.aTableThatAWokenOldNodeMadeIsOutOfItsReachBeforeARowIsAcknowledged`.

**Cost.** One swap and one read, once, for such a table.
