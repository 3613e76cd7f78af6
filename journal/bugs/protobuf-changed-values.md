# Protobuf's bytes, numbers and text were changed

**Found by** the test of other systems' bug reports, on 0.4.0. Three writes were acknowledged and stored with other values:

| Sent | Column | Stored |
|---|---|---|
| The bytes "robot-17"; the text "AB12CD34" | `string`; `binary` | "cm9ib3QtMTc="; six other bytes |
| 1799474400123456789; 16777217; the double 2^60 | `double`; `float`; `long` | Three other numbers |
| "Müller" and "Möller" in Latin-1, in proto2 | `string` | One key, with U+FFFD |

**Cause:** a message was parsed by the library, printed as JSON, and read as JSON. JSON has no type for bytes, its numbers may be rounded, and the library mends proto2's text.

## Fix

`ProtobufEncoder` encodes the parsed values themselves. Numbers go through the same methods as Arrow's, which moved to `Values`. Bytes and text keep their bytes, in a map's keys too.
A `double` still goes to the nearest `float`, as the manual says of fractions. [The decision](../decisions/protobuf-straight-to-rows.md) has the options, and tells how the retries of 0.4.0's writes stay duplicates.

**Cost:** an integer that its float column cannot hold, or a double of 2^53 or more for an exact column, now makes a bad row. So does base64 in a `string` field for a `fixed` column. In a `binary` column that text is now stored as it is.

**Tests:** `FormatsAgreeTest` sends 12,000 random nested rows as JSON, typed JSON and Arrow, and half of them as protobuf, into columns of every type. It reads the files with Iceberg.
On 0.4.0 it names 12 pairs of types whose protobuf values change. It found no changed value in the other formats, but did find [Arrow's rescued paths](rescued-paths.md). Its Arrow comes from Firth's own writer; `ArrowRowsTest` has other writers' streams.
`ProtobufRowsTest.proto2TextThatIsNotUtf8IsRefused` has the text. Both fail on 0.4.0.
