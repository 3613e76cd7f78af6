# A report of many wide files ended a node

**Found by** the check of the fixes to imports. One report of 300 sound files, each of 100 columns in 24 row groups, ran a node of 1 GB out of memory. Release 0.2.0 took it.

**Cause.** Footers were bounded by their number, 256, which was enough while each was dropped as soon as it was parsed. Since nodes check pages, a parsed footer stays until its file's turn has come and gone.

**Fix.** One gate weighs each footer by its bytes, from before it is parsed until its pages are checked, against an eighth of the heap. It replaces the two classes of size. A footer that is heavier than that runs alone.

**Cost.** For each GB of heap, 4 MB of footers are checked at once: 256 ordinary files as before, but only 16 with footers of 250 kB.

**Test.** `ReportRoomTest.onlyTheFootersThatFitWaitForTheirPages`.
