# A new partition spec strands an owner's rows

Found by the test of the core. With no fault, acknowledged rows stayed invisible after PyIceberg added a partition field.
An owner learned the spec from its committer's answer, which does not renew the cached head. `Streams` checked the flush against that head's specs, and threw twice a second.

`Streams` now uses the cached head only if it is as new as any definition that it has handed out. That also ends the reading of two metadata files for each flush after an engine's commit. It costs one read of the head after such a commit.
Test: `NewSpecTest`, and `RevisionStoriesTest.ownersThatAreNotTheCommitterGoOnCommittingUnderANewSpec`.
