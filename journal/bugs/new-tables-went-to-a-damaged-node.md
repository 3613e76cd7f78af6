# New tables went to a hung node whose record was damaged

**Found by** the recorded load; 0.4.0 has it too. A node without tables hung, and its record was corrupt. A third of the tables that were made afterwards were given to it, and took no write.

**Cause.** `Watcher` ignored a read that failed, so the node's silence never grew, and placement took it for healthy.

**Fix.** A node is a suspect if its record is damaged and it has not answered for 1.5 s.

That alone mended only small clusters. Just four nodes watch each one, and the others learn of a death when the node leaves the roster. This one cannot be retired, so it never leaves. With twelve nodes, tables still went to it.
Its watchers now tell all other nodes every few seconds. Each of those then probes it and reads the record itself.

Taking it off the roster would have needed no new call. But its log would then have no heirs, and it would be enrolled again as soon as one of its buckets was wanted. That was not built.

**Cost.** None without damage. With it, every node keeps probing that one until its record is restored or given up. A table that is placed on it in the first two seconds or so of the hang still waits for that.

**Test.** `UnnoticedDamageStoriesTest.newTablesAvoidAHungNodeWhoseRecordIsDamaged`, with four nodes and with twelve.
