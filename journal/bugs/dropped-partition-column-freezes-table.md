# A table that once dropped a partition column refuses every commit

Found by the tests of the core and of the engines. Once such a table took streams, each commit was refused with "cannot drop the column behind the partition field". Every commit checked every old spec, and the one that began the streams checked none.

An old spec whose column was already gone is now let be, as no stream has rows in it. Test: `DefinitionRulesTest.aPartitionColumnThatWasDroppedBeforeTheStreamsBeganDoesNotFreezeTheTable`.
