# Readers saw a change that owners had not heard of

The work on [revisions](../decisions/table-revisions.md) found it. Only the node that changed a table told its owners. If it died after its swap, a reader could load the new columns while an idle owner took rows under the old ones, for up to 10 s.

A change that has not been answered may take effect at any moment until someone sees it. So no node now shows a revision, in a load or to a writer, until it knows that the owners have it.
Whoever has told them puts a note on the store. A node that does not find the note tells them itself. It waits 10 s at most, after which no owner trusts its copy of the head.

| Option, not built | Why not |
|---|---|
| Warn the owners before the swap | One that adopts a bucket in between misses it, and a warning whose change never comes must be called off |
| No note | Every process would read all of a changed table's bucket records at its first load, and wait for any dead owner |
| Go by the change's time | A paused committer's swap can land at any time |

At first an owner that found the revision by itself, from its own commit or from a share, took rows for it at once. A writer could then have a new column acknowledged, and afterwards an idle owner took rows under the old ones.
That was found by reading. An acknowledgement shows a revision too, so an owner's first new share of one now waits as a load does. The rest of a begun write does not, as its first share has waited.

Cost: a put for each change, and a read for each process and revision. The first write to a changed table on each incarnation waits for that read. A load or a write just after a change whose node died waits for that node's takeover, if it owned buckets.

Test: `UnansweredChangeStoriesTest`.
