# The upgrade to 0.4.0 widened `read`

**Found by** reading, before 0.4.0. **No fix is possible.**

That scope began to give streamed rows. Tokens of 0.3.0 have no ID, but neither need those that users have signed since, as the manual of 0.4.0 allows. The same claims must therefore give rows, and a node cannot tell which release they were meant for. It ends as the old tokens expire, and is a step of that upgrade. `TokensTest.anUpgradeDoesNotWidenAReadToken` signs those claims, and is expected to fail.

Refusing rows to tokens without an ID would stop every follower whose issuer copied the manual's example, for the sake of operators who skipped that step.
