# The next firmware's descriptor refused the last one's messages

**Found by** the test that ran a fleet by the manual. A table got a descriptor with one more plain proto3 field before it had the column, or lost a column that its descriptor still had. Every message then got a final 400 for a field that it did not have.

**Cause.** An absent field without presence has its default, and the encoder took that default for a value of an unknown column.

**Fix.** A field that was not sent and has no column makes no row bad.

Skipping it altogether was the first plan, and was dropped for two reasons. A table that adds fields would get the column only with the first value that is not zero, so the new firmware's earlier zeros would read as null. And `_rescued` would lose the defaults that it has today, so a retry across the upgrade would differ from its first try. So `add` still makes the column if the token may, and `rescue` is unchanged.

**Cost.** Proto3 does not send a zero, so without a column the new firmware's zero is taken for absent. Its other values are still refused. A message that the last release stored as a bad row for this reason is good now, which at first [made its retry fail](protobuf-retry-refused-after-upgrade.md).

**Tests.** `ProtobufRowsTest.aFieldThatWasNotSentNeedsNoColumn` and `aDefaultStillGetsItsColumnWhereItCan`.
