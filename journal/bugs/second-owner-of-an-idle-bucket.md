# A lost record could give an idle bucket a second owner

**Found by** the test of the operator's tools, by reading the code, on 0.2.0. Until an owner commits a row, the head agrees with the record before its own, or with none.

**Cause.** The first owner never looked at its record again. Its later rows would have had offsets that the head already covered.

**Fix.** An owner that has been idle for 2 s since the adoption reads the record before its first write. A missing or older one stops the table, and another one ends the incarnation. See [evidence of damage](../decisions/evidence-of-damage.md).

**Test:** `UnseenDamageStoriesTest.anIdleOwnerTakesNoWriteOnceItsRecordIsLost`.
