# A store that was restored under another prefix looked like an outage

**Seen.** The node started and was ready. Each table answered 503, and `firth scan` retried without a word. The node also dialled the original cluster's addresses, from the copied roster.

**Fix.** Before it joins, a node reads eight heads. If those with versions all name files under another root, and so do the rest of the first thousand, it exits and says where the copy belongs.
Any doubt lets it start, so that one stray head cannot stop a cluster. `firth scan` gives up after 20 s.

A record of the cluster's own prefix would be simpler, but earlier releases' backups have none. Making the copy usable means rewriting every manifest and position delete file, which was not built.
The drill in the manual uses the same bucket name on another store.

**Tests.** `test_backup.py` runs the manual's examples, and has the refusal. It replaces a test in `test_damage.py` that expected the 503. `CopiedTableTest` still covers each table's own check.
