# A topic that should delete nothing deleted its records

**Found by** the test of the guards. `CreateTopics` with an empty `cleanup.policy`, which in Kafka means that nothing is deleted, and a `retention.ms`, made a topic that deleted 10 of 10 old records.

**Cause.** The policy was only searched for the word `compact`. The same mistake was in the rest of the settings: whatever was not known to be forbidden was ignored, so `Compact`, `retention.hours` and limits on timestamps passed too.

**Fix.** Each name and each policy must be known. An empty policy is obeyed, as `retention.ms=-1`. Refusing it was the other option, but obeying takes one line. `max.message.bytes` stays without effect: tools set it by habit, and a record that is too large for Firth is refused aloud.

**Cost.** A setting that a later Kafka adds is refused until it is listed.

**Tests:** `CreateTopicsTest.aTopicWithAnEmptyPolicyDeletesNothing`, and four more cases of `aSettingThatWouldNotBeObeyedIsRefusedByName`. All five failed before.
