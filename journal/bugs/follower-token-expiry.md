# A follower ended when its token expired during its own wait

**Found by** the test of clients and connectors, on 0.4.0. A Python follower's token function renewed 2 s before each expiry, and the follower raised `unauthenticated`. The new test showed the same in Java.

**Cause:** a node checks the token again after a wait of up to 5 s, and the followers took its refusal for final.

**Fix:** a follower asks once more, with the token that it is given now and without a wait. Waiting again could outlast a short token for ever. A token that is really refused fails at that second call.

**Cost:** one more request.

**Tests:** `LongLivedClientTest.aFollowerFailsOnlyIfItsNextTokenHasExpiredToo`, `test_a_follower_fails_only_if_its_next_token_is_refused_too`.
