# A refused replacement was reported as damage

**Found by** `test_streamed_rows_are_replaced_only_on_request`, before any release had it. The commit was retried for two minutes, and the nodes called a sound manifest corrupt.

**Cause.** To bound its memory, a replacement began to read manifests through `Heads.parse`, where any failure of the parser counts as damage. Its parser also refuses to take away streamed rows. I first suspected my own change to how conflicts are retried, until a node's log showed the refusal's words within a report of damage.

**Fix.** A conflict passes through `ReachedFiles` as it is, for every parser. It costs nothing, and that test shows it.
