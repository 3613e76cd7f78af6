# A protobuf value that the descriptor could not read became a default

**Found by** the test of other systems' bug reports, on 0.4.0. Newer firmware sent a new proto2 enum value in a map, and doubles where the descriptor had floats in a map and a wrapper. They were stored as "OK" and 0.0, also with `unknown-fields=rescue`.

**Cause:** such a value is an unknown field of the map's entry or of the wrapper, and nothing looked at those.

The search for the same mistake found four more:

- A 64-bit number for an `int32`, a `uint32` or an enum was cut to 32 bits, and any number for a `bool` became true.
- A plain proto3 field was rescued, but its column also showed the default, such as 0.0 for 71.5.
- A list left out an enum value that it could not read, so the later items moved up.
- The library takes a varint whose tenth byte has spare bits, and drops them.

**Fix:** `ProtobufMessage` has one rule. A value that the descriptor cannot read is null in its place, and its bytes are an unknown field `#N` of the nearest message that becomes a struct. The row is then refused or rescued like any with an unknown field. A map's entry moves there whole. An overlong varint is malformed.
Naming the value's own path, as in `temps[motor].#2`, was not built, since a key can be unreadable too.

**Cost:** an encoder that sends a negative `int32` in five bytes, and not in the ten that protobuf specifies, is now refused. Those bytes are also a `uint32` above 2^31.

**Cannot be found:** packed doubles for packed floats, or an `int32` for a `sint32`. The bytes are valid for both.

**Tests:** the twelve cases of `ProtobufRowsTest.aValueThatTheDescriptorCannotReadIsRefusedOrRescuedAsItsBytes`, which all fail on 0.4.0.
