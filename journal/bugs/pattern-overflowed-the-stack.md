# A consumer's pattern overflowed the coordinator's stack

**Found by** the test of the guards, as a lead: the pattern `(.?.?…){1000}` got "The coordinator is not available". With 45 such optionals, librdkafka retried in silence, and the node logged a `StackOverflowError` each time. With 2, the member got its partitions.

**Cause:** RE2/J's matcher recurses along a chain of optional parts. Only the memory for compiling a pattern was bounded.

**Fix:** a pattern that compiles to over 5,000 instructions gets `INVALID_REGULAR_EXPRESSION`. That also bounds the time to match each name. Catching the error was not built, since the answer would then depend on the JIT's frames.

**Cost:** a few very large patterns that happened to work are refused.

**Test:** `ConsumerProtocolTest.aPatternThatCouldOverflowTheStackIsRefused`. Its three cases fail without the fix.
