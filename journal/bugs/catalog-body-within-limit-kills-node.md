# A catalog call within the limit on JSON ended a node

Found by the test of the fixes for stuck tables. One commit of 700,000 properties, or six creations of 130,000 columns, ended a node of 768m with `OutOfMemoryError`.

**Cause** (read, with no heap dump). A call was charged for its parsed body, but not for the metadata, file, head and answer that are built from it.

**Fix.** A call on the catalog is charged six times as much. The factor is an estimate. At 768m the six creations get 413; six of 24,000 columns succeed, and so does a commit of 120,000 properties. Both are near the new limit.

**Test.** `JsonBodiesTest.aCommitIsChargedForTheMetadataThatIsBuiltFromIt`, which fails without the fix.

**Cost.** A table of over about 25,000 columns needs nodes of more than 768m.

Metadata that a table has already is [limited apart](metadata-grew-without-bound.md).
