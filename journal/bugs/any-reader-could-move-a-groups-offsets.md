# Any reader could move another application's offsets

**Known from** the manual, which advised `--groups`. The tests of the guards and of Kafka both showed it: a dashboard's default token moved billing's group from 5 to 20, so that billing would skip rows.

**Cause:** a token that named no groups could change all groups on its tables.

**Fix:** a group's record names the subject that first joined it or committed in it. A token that names no groups can change only its own subject's. Admins and tokens that name a group can still change it, and any reader can still watch its lag.

| Option | Verdict |
|---|---|
| Allow no groups by default | Every consumer with a token would stop at the upgrade. Not built. |
| Allow only groups that are named after the subject | Nearly the same. Not built. |
| Let a group belong to a token | Tokens are renewed. Not built. |
| Let it belong to a subject | Chosen |

**Cost:** members of one group need one subject, or `--groups`. Tokens without a subject cannot be told from each other's renewals, so they share their groups. A group of 0.4.0 goes to the first subject that uses it.

**Tests:** `CommittedOffsetsTest.aGroupIsChangedOnlyByItsOwnerAndByTokensThatNameIt`, and `JavaConsumersTest.aDefaultTokenCannotJoinAnotherSubjectsGroup` under both protocols.
