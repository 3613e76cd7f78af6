# An import committed files that no longer fitted its table

**Found by** the test of bulk imports, in 0.2.0.

**How it showed.** `CREATE OR REPLACE TABLE` changed `decimal(9,2)` to `decimal(9,4)` under an open import. It committed, and Spark read 12.34 as 0.1234. With `long` changed to `string`, no engine could read the table.

**Cause.** Files were checked against the schema when they were reported, and never again.

**Options.** Refusing the engine's change while an import is open would let a forgotten import block its table, and would miss a change made before the upgrade. A copy of the schema in each part's record would grow with columns times parts.
Each part's manifest already has its schema and spec in its header, also in 0.2.0.

**Fix.** A part's record has a digest of that header. The commit reads one header for each distinct digest, and the swap checks, with Iceberg's own rules, that the table's schema can read files of that one.
A column that has become required is refused even if the files have no nulls in it. A dropped column is not: its values are no longer wanted.

**A failure.** The first version read one whole manifest, and `aCommitsCostDoesNotGrowWithFiles` failed on the bytes. The record now has the header's length.

**Tests.** `CommitChecksTest.partsAreCommittedOnlyIfTheyStillFitTheSchema` and `eachPartIsJudgedByTheSchemaThatItWasCheckedAgainst`.

**Cost.** One more round trip in a commit. For parts that 0.2.0 accepted, every manifest is read.
