# An erasure missed a rescued field with a space before its colon

**Found by** trying the neighbours of [an earlier fix](erasure-passed-over-rescued-fields.md) on a real cluster. A sender wrote `{"o" : {"email" : "ann"}}`, as Jackson's and Swift's pretty printers do, and the column `o` came later. An erasure of `o.email=ann` reported `erased`, and `_rescued` still had the address.

**Cause.** The erasure looked for `email":`. Firth writes the outer keys of `_rescued` itself, but keeps an unknown object's text as it was sent.

**Fix.** White space may come between the name and the colon.

My first try sent the row with `firth write`, which prints JSON anew, and so showed nothing. It took a plain HTTP write.

**Test:** `ErasureTest.soIsOneWhoseSenderPutsASpaceBeforeEachColon`.
