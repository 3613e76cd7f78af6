# Readers saw a change that owners had not heard of

The work on [revisions](table-revisions.md) found it. Only the node that changed a table told its owners. If it died after its swap, a reader could load the new columns while an idle owner took rows under the old ones, for up to 10 s.

A change that has not been answered may take effect at any moment until someone sees it. So no node now shows a revision, in a load or to a writer, until it knows that the owners have it.
Whoever has told them puts a note on the store. A node that does not find the note tells them itself. It waits 10 s at most, after which no owner trusts its copy of the head.

| Option, not built | Why not |
|---|---|
| Warn the owners before the swap | One that adopts a bucket in between misses it, and a warning whose change never comes must be called off |
| No note | Every process would read all of a changed table's bucket records at its first load, and wait for any dead owner |
| Go by the change's time | A paused committer's swap can land at any time |

Not covered: an owner that learns of the revision from its own commit takes rows for it at once, while an idle one may not know yet. Only a writer that uses a new column unseen could notice.

Cost: a put for each change, and a read for each process and revision. A load just after a change whose node died waits for that node's takeover, if it owned buckets.

Test: `UnansweredChangeStoriesTest`.
