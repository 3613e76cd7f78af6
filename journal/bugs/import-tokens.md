# An import's token made a namespace, and showed which IDs are in use

**Found by** the test of the guards.

**Cause.** The plan of a new table made its namespace with no check of its own. And another's import got 403 where a free ID got 404.

**Fix.** A missing namespace is made only if the token covers all of it, so `fleet.*` works as before. An import that the token may not see gets 404 from every call but a plan.
A plan under a used ID must still be refused, since a call names nothing but the ID. Each such guess that misses opens an import, which operators see.

**Tests.** `ImportsTest.onlyATokenForAWholeNamespaceMakesIt`, `everyCallNeedsItsScopeOnTheTable`. **Cost.** A token for one table needs its namespace to exist.
