# A limit on a key did nothing for a robot with a shared token

**Found by** a fleet's week by the manual. `firth limit key robot-99 100kB/s` succeeded, and 6 MB passed in a second. The status named the sender `subject fleet`, and the manual said that `firth limit` takes that name, but it did not.

**Cause.** A key's rate is charged by the token's key, which nothing said.

**Fix.** Rates apply to subjects too, so every token can be limited. The command and the manual say what a key's limit covers.

Charging by the key in a write's ID was turned down: the sender chooses that, a gateway's write has many keys, and an existing limit on `*` would begin to throttle gateways. Nodes of 0.6.0 keep a subject's rate in the record, and do not apply it.

**Test:** `RateLimiterTest.aTokenThatManyShareIsLimitedByItsSubject`.
