# Old and new nodes harmed each other around an upgrade

**Found by** the test of the operator's tools, on 0.2.0, and by reading.

| What happened | Cause | Fix |
|---|---|---|
| A new node took an engine's commit in the 2 s before it refused to start. The old cluster could no longer read that head. | It served the catalog before it had read the roster | The catalog and imports answer 503 until the store is in today's format. Loads too, as they may write. |
| A 0.1.0 node that was paused through the upgrade woke, and deleted a pack of digests | Holdings and bucket records had gained a field and kept their format, so it read them and missed the field | Node records, holdings and bucket records have format 2. Its pass fails at the first that a new node wrote. |
| Read: an idle 0.2.0 cluster would have been fenced by a new node, which should have refused | The wait was 1.5 s, and a spare beats every 4 s | It waits 5.5 s |
| Read: an old node that joined during the upgrade was left running with heads that it could not read | The heads were changed before the roster | The roster's swap comes first, and is lost if one has joined. It says `upgrading` until the heads are done. |

Freezing now comes after that swap too. A frozen record has the new format, so a node that froze one and then gave up would have stopped the old cluster's takeover.

The rule for later releases: a field that names an object, or forbids an act, needs a new format, because unknown fields are ignored.

**Cost:** the first start after a kill waits 5.5 s, once. After a drain there is no wait. There is no way back.

**Tests:** `UpgradeTest`, on the stores of both releases.

**Not fixed, as it lies in the released programs:** an old node that is left running can still make a namespace, or a table under a name that was never used, and can change that table until a new node first does.
What it writes is valid, and it takes no rows. A 0.1.0 node also goes on adding node records that nothing names. Only moving every key would stop that.
A starting node also writes and deletes its probe of the store before it reads the roster.
