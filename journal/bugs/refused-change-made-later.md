# A commit or a purge was refused, and then made

**Found by** the test of the core, on 0.2.0. While two nodes were cut from each other, a change went to the committer both directly and by letter. The letter's copy got a final 409 or 400.
When the cut healed, the direct copy arrived. The reason for the refusal had gone, and the table was changed or purged.

**Cause:** the head remembered changes that were made, but not those that were refused. The committer's memory of answered offers lasts only seconds, and its successor has none.

**Fix:** if any copy of a change is astray, its sender withdraws the change in the head before it passes a refusal on. If the head shows that a copy was made meanwhile, the answer is success.
Drops and imports' commits now have an ID for this, as engines' commits and rewrites had.

| Option | Verdict |
|---|---|
| Record every refusal | A swap for each conflict between engines, though a copy is rarely astray |
| Let offers expire | Rests on clocks |

**Cost:** one more swap for a refusal during a fault.

**Tests:** `StrayCopyTest`.
