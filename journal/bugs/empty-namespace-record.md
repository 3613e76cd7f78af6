# A namespace whose record was `{}` read as dropped

**Found by** the test of files and history. The namespace was in no listing, though it held a table, and nothing was named as damaged.

**Cause.** A dropped namespace is a record without properties, and any JSON object that lacked them passed for one.

**Fix.** Every record that Firth writes has a counter of at least 1. One without is corrupt, and is handled as [other corrupt records](corrupt-namespace.md) are. Other kinds of record were not searched for the same mistake.

**Cost.** None.

**Test:** `LostNamespaceTest`, with two such objects. All six of their cases failed without the fix.
