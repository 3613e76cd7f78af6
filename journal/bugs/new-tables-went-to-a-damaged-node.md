# Open: new tables go to a hung node whose record is damaged

**Found by** the recorded load; 0.4.0 has it too. A node without tables hung, and its record was corrupt. A third of the tables that were made afterwards were given to it, and took no write.

**Cause.** `Watcher` ignores a read that fails, so the node's silence never grows, and placement takes it for healthy. A node that is killed is avoided, as its port refuses connections.

**No fix has been tried.** A damaged record of a node that does not answer should make it a suspect for placement, without starting a takeover that cannot freeze it.

**Test.** `UnnoticedDamageStoriesTest.newTablesAvoidAHungNodeWhoseRecordIsDamaged`, expected to fail.
