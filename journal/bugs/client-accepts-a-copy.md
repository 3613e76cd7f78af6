# A client accepted a copy of its cluster

**Found by** the work on [clients in another cluster](client-in-another-cluster.md), and shown by a test. A node on a later copy of the store, under the same endpoint, bucket and prefix, took the original's tag.
At an address that the client had learned, it would have acknowledged writes that the original never saw.

**Cause.** All that a tag was checked against was on the store, and so on the copy.

**Fix.** A node takes a tag only if it knows the incarnation that gave it, and that knowledge is never stored (`Acquaintances`). A node that joins exchanges its list with up to eight others. One that meets an unknown tag asks the giver and seven more.
The nodes of a copy [cannot call those of the original](nodes-of-a-copy.md), so they learn nothing. The lists outlast a rolling restart.

We did not count a node as known once it has introduced itself. A copy accepts the original's introduction, and only the original hangs up.

**No fix is possible** at a URL that the client was given. A copy that is made after every node has stopped, and started there, is byte for byte a restart, which the client must accept.
A client could refuse a copy at one given URL while the original answers at another. But it cannot tell which is the original, and the manual says that given URLs are trusted, so no promise is broken.
`ClusterTagTest.aClientRefusesACopyAtAUrlThatItWasGiven` shows it, and is expected to fail.

**Cost.** After a stop of every node, learned addresses refuse a client until one that it was given has answered. A client whose given URLs have all gone for good is then stranded, where it used to carry on.
A node keeps up to 10,000 incarnations, and an unknown tag waits up to a second for the answers.

**Tests.** `ClusterTagTest.aCopyOfTheSameNameRefusesIt` and `itOutlastsEveryNodeThatWasThereWhenItWasGiven`.
