# A doubling is answered before it is done

**Found by** the audit with `--cuts`. A node lost part of the store during a doubling, which was answered with 200 after 16 s. Then 54 more shares went under the old number of buckets. Nothing was lost or out of order.

**Cause.** `EngineCommit.awaitDoubling` waits for 15 s, and then answers as if the doubling were done.

**Not fixed.** The commit that asks for the doubling stands by then, so an error would tell an engine something false, and an answer without a limit could hang it. `firth table alter` could go on waiting by itself. It was found too late to build and test that.

**Test.** `SlowDoublingStoriesTest.soIsOneThatTakesLong` is expected to fail. Its control holds the store for 5 s.
