# A request that repeats one topic's name hangs an I/O thread

**Open. Found by** the test of floods. 0.4.0 has it too. Two clients sent a CreateTopics of 1 MB with one name 60,000 times. In three runs of three, no write was acknowledged until the test gave up, 35 s after they had left.

**Cause:** Kafka's classes read the topics into a hash table, in which equal names collide. The thread was in `ImplicitLinkedHashCollection.reseat`, under `Apis.parse`. That is before any handler can count the topics, and CreateTopics' handler does not count them.
Other requests with keyed lists are read in the same way, and were not tried.

No fix was built. These were considered:

| Option | Verdict |
|---|---|
| Refuse repeated names in the handler | It comes after the parsing |
| Limit the fields that `ChargedReader` counts | It cannot tell a topic from a partition, and a limit that admits 8,192 partitions admits thousands of names |
| Walk each request's schema first, and check its keyed lists | This would cover every request, but it is a second parser on the path of every Produce |

**Test, expected to fail:** `ConnectionTest.aListOfTooManyTopicsIsRefusedWhileItIsParsed`. It shows that a list of 4,000 topics is built whole. Its names differ, so that it leaves no thread spinning, and so it does not show the hang itself.
