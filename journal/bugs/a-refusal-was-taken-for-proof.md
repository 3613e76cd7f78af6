# A repeated commit was refused though it had been made, and Spark deleted live files

**Found by** the tests of tables, of recorded requests and of a week's use, on 0.6.0.

| How it showed | Cause |
|---|---|
| Spark's `INSERT` or `CREATE TABLE AS` lost its answer, and the table was renamed. The repeat got 404, and the library deleted the current version's files. | The table was looked for before the key |
| The same with a token that expired, and 401. A streaming table stopped as damaged. | The token is refused before the catalog sees the request |
| A drop beside a rename, or by UUID after one, got 204, and the table lived on | "The head no longer has the table" was taken for "it was dropped" |
| `firth table alter --buckets` failed every time on a store of 50 to 200 ms | The command gave the call 4 s. Its first copy found its sender gone, was refused, and withdrew the key that the second needed. |

All four treat one copy's failure as a fact about the whole request. A commit's status was chosen in three places, and only some exits withdrew the key.

## Fix

**A refusal needs a proof, and the default is "unknown".** `IcebergCall.failure` chooses the status for the server and the catalog alike. A keyed commit to a table gets a 4xx only with a `SettledRefusal`, which has two sources:

- `CommitOutcome`, once the key is withdrawn in the head, or the head shows that no copy can be made. Staged creates go through it too, and obey a withdrawal.
- What every copy shares: a body that does not parse, and a valid token without the scope.

Whatever fails after the commit is made is 500, with or without a key. A copy that was given up withdraws nothing. A drop succeeds only if the head shows that drop, and a purge only if it shows a purge. The command waits as long as a doubling may take, and leaves a silent node by its pulse.

| Option | Verdict |
|---|---|
| Look for the key with a lapsed token, and answer 401 if it is absent | A copy may be under way, and to withdraw it would let a revoked token write to the head |
| Answer 200 after a rename | The answer must be the table, which is now under a name that the token may not read |
| A fixed ID for each drop by UUID, so that repeats are always known | One refusal, as for `gc.enabled`, would withdraw it, and block that drop for 20 minutes |

## The same mistake elsewhere

- A commit that the server turned away with 429 or 503 now gets 500, as in the catalog.
- A refusal skipped the withdrawal whenever `main` had moved on. But a delete that leaves later files is made on the latest version, so its other copy could still succeed.
- A create of a table or a namespace without a key was applied again after a swap whose reply was lost, and could meet itself. Each now has an ID of its own.
- Firth's own clients created tables without a key, so after a lost answer `firth table create` failed with "Table already exists" for its own table. The test of the operator's tools found that. Both clients now send one (`test_repeated_creates.py`).

**Cost.** A commit with an expired token leaves its files as orphans, and fails only after the library's retries, about 30 s. A keyed commit that gets 404 costs a swap. A repeated drop without a purge or a key gets 404 once the name has a new table.

**Tests.** `LostAnswersTest` loses the answer of eight kinds of commit by Iceberg's own client, with seven events before the repeat, and races drops with renames. `SecurityTest.theRepeatOfACommitIsNotCalledRefusedOnceItsTokenHasLapsed` has real expiry and revocation. `IdempotencyKeyTest.aCopyThatWasGivenUpDoesNotStopTheNext` has the doubling's cause. `onceARepeatIsRefusedTheFirstCopyIsNeverMade` used a hang-up to get its refusal, and now uses a requirement that later holds.

**A test that this broke now and then.** The flood of `test_heap.py` allows refusals that mean "try again", and a commit that is shed for memory now gets 500. The test takes a 500 only from a commit whose error names the lack of memory. A second reader found that as strict, and somewhat stricter: a commit that gets "cannot reach the store" now fails it.
