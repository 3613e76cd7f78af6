# `--replace-partitions` replaced more than it was planned for

**Found by** the test of the operator's tools, after 0.4.0. An import was planned for one depot's day. Before its work, the spec went from date and depot to date alone, and an engine rewrote the files. The commit removed the other depot's rows too.

**Cause:** the plan named no spec. Workers use the current one, and the commit compared the parts only with each other.

**Fix.** A plan that replaces partitions stores its spec's fields, and its commit refuses parts of any other. It stores the fields and not the spec's ID, since the ID of a removed spec is used again.

**Cost:** such an import must be planned again. Open plans of earlier releases name no spec, and are not checked.

**Test:** `ReplacingTest.aPlansPartitionsDoNotGrowWithTheSpec`.
