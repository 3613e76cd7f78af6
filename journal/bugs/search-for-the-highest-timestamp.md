# A search for the highest timestamp gave the first record

**Found by** the test of the guards. librdkafka sends the time -3 in a version of ListOffsets that gives it no meaning. Firth searched for the first record after it.

**Fix.** Every negative time but the two that the version defines gets `UNSUPPORTED_VERSION`, as from Kafka.

**Test:** `SearchByTimeTest.aTimeWithAMeaningThatThisVersionLacksIsRefused`.
