# A test that expected a refusal after a restore

`RestoredTableTest` expected a write of 40 keys to be refused after a restore had undone a doubling. Now and then the write succeeded.

The first guess was a race with the client's refresh of the layout. The code shows another cause. A write of many keys goes to the home of its ID, and a client draws that home at random.
Bucket 0 still existed, so its owner split the write and took it. Only bucket 1 was refused.

The refusal was the real fault, since the rows fit either way. A node now answers `stale_revision` to rows, or an ask for room, for columns or a bucket that the table does not have.
The client looks the table up, and encodes the values again or sends them to a coordinator, as after any other change. It used to follow only a higher revision, and now follows any that differs.
Rows that were given encoded in a schema that is gone are still refused.

The test names the home in the ID, and tries both. Its rows are encoded before the restore, so no refresh can change what it tests.
