# Writes that were refused had rows in the table

The test of the clients showed three ways, all in the Java client.

- A token expired, the connection was dropped with answers owed, and the next dial's 401 was given to every write: 22 of 24 were in the table. Python had the same fault after a lost connection.
  Both now note which writes have had a try without an answer. Those fail with `unavailable` where the token was refused, and any other refusal of them says that an earlier try may have been written.
- A used ID with other rows was refused in one bucket and taken in others. The message now lists those, as over HTTP.
- A value that overflows a partition transform was refused only by its own share's node. The client now gets the partition spec, and checks overflow, length and the number of partitions before it sends anything.
  That is a second implementation of the transforms, since the client does not depend on Iceberg's library. Having a node check the whole write first would cost a round trip and the bytes twice.

It costs a scan of each row for each partition field. Rows that the caller encodes, the limits on nested values and a token's key are checked only by the node. Since shares [wait for each other](version-holds-part-of-a-write.md), those writes too are refused whole (`WholeWriteTest`).

Tests: `OutcomesTest`, and `test_a_refused_token_does_not_deny_a_write_whose_answer_was_lost`.
