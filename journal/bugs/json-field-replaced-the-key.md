# A field of a record's JSON replaced its key

**Found by** the test of the clients. 0.4.0 has it too. In a table with `--key _key`, a Kafka record with the key `mine` and the value `{"_key":"other"}` came back with the key `other`, and `mine` was stored nowhere.

**Cause:** JSON may fill none of Kafka's columns, but it may always fill the table's key. The second rule won where both applied.

**Fix:** if the record has that part too, and the two differ, the record is bad. A rescue keeps its own key. Refusing every such field would have been simpler, but would stop producers whose documents repeat their key.

**A second fault,** from the same test: a table's key cannot be null, so a rescued record without a key was stored with an empty one, and came back so.
Consumers now get no key for a rescued row whose `_key` is empty. To keep that exact, a bad record whose own key is empty fails its batch. Such a record that an earlier release rescued now comes back without a key.
Storing null would break the rule for every reader of keys, and refusing every record without a key would defeat the rescue.

**Test:** `RecordKeysTest`.
