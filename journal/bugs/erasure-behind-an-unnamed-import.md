# An erasure waited for an open import without naming it

**Found by** the second test of an operator's work, on 0.4.0. A nightly import opened during an erasure, finished one part and failed. For twelve grace periods the erasure said only "Waiting for the grace period".

**Cause.** The last search leaves imports' files alone while any import is open. Only the imports that were open when the rewriting began were ever named.

**Fix.** The search names the open imports whenever it has to leave such a file.

**Cost.** A healthy import can be named for as long as it runs, and the command then exits with 1. The erasure goes on by itself.

**Test:** `ErasureFaultsTest.anImportThatOpensAfterTheRewritingIsNamed`.
