# A namespace whose record was lost hid its tables

**Found** by the test of the operator's tools. With `catalog/namespaces/NAME` missing, the namespace was in no listing and its list of tables got 404, though they loaded. Nothing was named as damaged, and the next create wrote an empty record over the loss.

**Cause.** Only the record said that a namespace exists.

**Fix.** A record is written before its first table and never deleted, so a table without one shows a loss. Such a namespace is listed, lists its tables and takes new ones. Reading its properties names the object, and so does the status until it is back. Setting its properties writes it anew.
We did not mend it unasked, as that would lose the properties without a word. The loss of an empty namespace's record still goes unnoticed, as nothing else remembers it.

**Test.** `LostNamespaceTest`. The story `noTableIsCreatedOverALostHeadThatALogNeeds` had lost the namespace by accident, through the prefix `catalog/names`. It now keeps it.

**Cost.** A list of namespaces also lists the heads below them, a request for each 1,000 tables. Creating a namespace, or looking for one that is absent, takes up to three more trips.
