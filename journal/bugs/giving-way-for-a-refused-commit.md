# Healthy nodes gave way when a table's head or metadata was refused

**Found** by the test of the fixes for stuck tables, and by reading. With the puts of one table's head or manifests refused for every node, owners gave up all their buckets and rejoined, one after another.

**Cause.** `SelfCheck` took a stuck put of any kind, or 8 s without a commit, for trouble of its own, and the witnesses, which had not tried that put, were well.

**Fix.** Both rules now leave commits out. A node that cannot commit loses the role of committer to one that can, so moving its buckets gains nothing. The 8 s count only for rows that the node has yet to upload and offer.
That also keeps an owner whose rows wait for another bucket from giving way.

We first meant to try such puts at a witness, as for data files. A head cannot be tried without a put on its very key, which a store with a faulty `If-Match` would let through.

**Tests.** `RefusedPutsStoriesTest.noNodeGivesWayWhenOnlyATablesHeadCannotBeWritten` and `...MetadataCannotBeWritten`, which also write to a second table, and heal.

**Cost.** An engine's commit through a node that is the committer, and that alone cannot write the head, fails there until a flush or another node's call moves the role.
