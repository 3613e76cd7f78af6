# A large whole `double` no longer filled a `long`

**Found by** the test of the fixes to rows. A protobuf `double` of 1.8e18 was refused for a `long`, which the manual allows and 0.4.0 took.

**Cause:** [reading protobuf straight into rows](../decisions/protobuf-straight-to-rows.md) reused Arrow's rule. That stops at 2^53, since pandas may have rounded a larger integer on its way to a float.

**Fix:** a whole protobuf `double` goes into an exact column by its exact value, if that fits.

**Test:** `ProtobufRowsTest.aWholeDoubleFillsALongThatHoldsIt`, which failed before.
