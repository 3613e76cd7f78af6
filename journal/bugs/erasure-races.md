# An erasure missed rows and branches that came while it was rewriting

**Found by** the test of upkeep and engines, on 0.4.0, in two forms. Both erasures ended with exit 0.

- PyIceberg appended a matching row during the last pass, and the row stayed.
- An engine made a branch with a matching row while `main` had none. The branch was neither erased nor named.

**Cause.** A pass proved one version clean, and the erasure then declared a later one so. Each known race had its own check, outside any commit.

**Fix.** The rewriting now ends with one change of the head, the *seal*. The erasure's mark counts the changes that imports and engines make to `main`, and the committer refuses the seal if that count has moved since the pass began.
If any snapshot is ahead of `main`, the seal adds an empty version, so that no earlier branch descends from it. A rollback breaks the seal in the same swap, and so does publishing a write that was staged before it. That also closes a third race, found by reading: with `force`, such a write could be published between the check and the expiry.
The status takes `expiring` from the head. Three separate checks are gone.

| Option | Verdict |
|---|---|
| Always add an empty version | Makes engines' commits stale, and takes a quiet table's last append from its streams even if no row matched |
| Seal first, and then search | Cannot starve, but `expiring` could no longer mean both "later rows stay" and "queries get no such rows" |
| Refuse engines' commits after a few lost seals | Their retries last about two seconds, so jobs would fail |
| **After a lost seal, queue engines' commits for up to 8 s** | Chosen |

**Cost:** one swap for each attempt, and that wait. A pass that always takes over 8 s can still lose again and again to an engine that commits during each one, and imports are not held at all. The erasure then stays in `rewriting`.

**Tests:** the first four of `ErasureFaultsTest`. The fourth passes on the old code, which never waited, and fails on the new if the wait is set to zero.
