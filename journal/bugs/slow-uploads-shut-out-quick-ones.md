# Slow uploads shut out gateways' writes

**Found by** the test of [the fix that admits uploads by their length](slow-uploads-locked-each-other-out.md), which caused it. 120 robots kept sending 2 MB at 40 kB/s to a node of 2g. Gateways on fast links then got 429 for nearly every write of 2 MB or more, for as long as the fleet had a backlog.

**Cause.** Promises could fill the budget up to the ceiling for their size, and were kept for up to four minutes. A larger write has a lower ceiling, so it never fitted. One of the same size had to win a freed place against every waiting robot. 0.6.0 had let the gateways in by evicting the robots.

**Options,** of which only the last was built:

- *A queue for promises.* It is fair, but a write of 10 ms would wait for uploads of minutes.
- *Promise only half of the budget.* The surplus robots would still take every place. And 250 uploads of 20 s would need seven rounds, which is longer than the clients wait.
- *Promise nothing for the first second.* Fast uploads would be treated as in 0.6.0, but a burst of them could again refuse each other near their ends.
- *Let an upload do without a promise if it is quick.* Its speed is unknown at its start, but shows within half a second. Chosen.

**Fix.** Promises may take three quarters of the budget. The rule that larger claims leave more room applies anew to what they leave, which also gives a finished upload room to be expanded. An upload that gets no promise goes on in that room while it keeps a pace that ends it in 4 s. If it falls behind, it gets a promise then, or is refused.

| Over 60 s, on a busy machine | 0.6.0 | With the bug | Fixed |
|---|---|---|---|
| Gateways' writes of 2, 4 and 16 MB that were taken | 141 of 179 | 4 of 274 | 235 of 236 |
| The robots' uploads that were taken | 0 | 71 | 64 |
| Another run, at 150 kB/s, of gzip that expands to 18 MB: taken, and refused at their end | 51 and 461 | 79 and 314 | 122 and 264 |
| Writes of 50 kB beside those that were refused | 0 of 78 | 7 of 78 | 4 of 83 |

A repeat took 5 of 319 such writes with the bug, and all 228 with the fix.

The first bug stays fixed: 250 uploads of 2 MB at 100 kB/s ended in 89 s with Python's writers, and in 103 s with Java's. On a node of 768m, 150 Kafka producers that each pipelined three records of 900 kB were done in 75 s, and 150 Flight streams in 76 s, with every row once and in order. No gateway's write was refused beside 40 senders that announced 30 MB and stayed silent. When 180 gateways sent 50 kB to 2 MB to a node of 1200m, in alternate runs, it refused 3.5% and 7.0%, and 0.6.0 refused 7.1% and 8.0%. But 0.6.0 took more writes: 3,846 and 3,933, against 3,442 and 3,692. The cores were shared, and the cause was not looked for.

**Cost.** A node holds about a tenth fewer slow uploads of 2 MB at once. A surplus one is refused after a second or so, and no longer at its first byte, even if it sent `Expect: 100-continue`. For 405 MB of rows, the Kafka producers sent 569 MB where they had sent 481, and the Flight streams 1,509 MB where they had sent 2,887.

**Tests:** `BodyBudgetTest.slowUploadsLeaveRoomForQuickOnesAndForExpanding` and `anUploadWithoutAPromiseIsRefusedAsSoonAsItProvesSlow`. Three older tests expected the refusal of a body that now fits, and send a larger one.

## Not fixed

- While slow uploads have all their three quarters, a write that needs over three quarters of the rest is still refused: about 30 MB on a node of 2g, and 17 MB on the smallest. `theLargestWriteFitsBesideSlowUploads` is expected to fail. Expanding counts, and its buffer doubles, so compressed uploads are often refused at their end. While they expand, they also crowd out a few small writes.
- An upload that needs over four minutes is evicted while memory is short: `anUploadOfTenMinutesKeepsItsRoomWhileOthersWantIt` is expected to fail. Any bound on the time has such a case, and with none a few dribbling senders would keep the memory for ever.
- A stream's sender hears of a refusal only once it has sent the whole frame: `theSenderOfARefusedFrameHearsBeforeItHasSentTheRest` is expected to fail. An earlier answer alone would save nothing, as the protocol cannot cut a frame short.
