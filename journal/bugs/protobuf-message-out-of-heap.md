# One protobuf message of 1 MB ended a node, and its retry the next

**Found by** the test of the guards, on 0.4.0. A message had 500,000 empty items, of a type with 500 proto3 `optional` fields. Two nodes of 2g ran out of heap in turn.

**Cause:** the library's `DynamicMessage` has an array with a slot for each oneof, and each `optional` field is a oneof. A parsed message was taken to need 100 times its size, and this one needed 1,000.

**Fix:** `ProtobufMessage` keeps only the fields that were sent, so its size no longer depends on the descriptor. By the sizes of its objects, the worst input takes about 105 times its bytes, and 128 are claimed before it is parsed.
The JSON's limit of 32 MiB had also bounded the time that defaults take, so a write may now have 2^26 fields in all.
Raising the estimate by the descriptor's oneofs was not built. It would have claimed 1 GB for this message, and refused it as `overloaded` for ever.

The message now gets 400 for its number of nested values, and both nodes live.

**Test:** `ProtobufRowsTest.memoryDoesNotGrowWithTheFieldsThatAreLeftOut`. For a message of 100 kB, 0.4.0 allocates 415 MB, and the test allows 30.
