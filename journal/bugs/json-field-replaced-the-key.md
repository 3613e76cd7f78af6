# A field of a record's JSON replaced its key

**Found by** the test of the clients. 0.4.0 has it too. In a table with `--key _key`, a Kafka record with the key `mine` and the value `{"_key":"other"}` came back with the key `other`, and `mine` was stored nowhere.

**Cause:** JSON may fill none of Kafka's columns, but it may always fill the table's key. The second rule won where both applied.

**Fix:** if the record has that part too, and the two differ, the record is bad. A rescue keeps its own key. Refusing every such field would have been simpler, but would stop producers whose documents repeat their key.

**Not changed:** a table's key cannot be null. So in such a table a record without a key gets its JSON's, or else is bad, and if it is rescued it comes back with an empty key. The test's script counts that as a fault too. Storing null would break the rule for every reader of keys, and refusing the batch would defeat the rescue.

**Test:** `RecordKeysTest`.
