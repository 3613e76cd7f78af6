# `written` failed for as long as two nodes were cut from each other

Found by reading the guarantees. Writes went round a cut in letters, but the question only ever went straight to the owner.
It now goes by letter too while the owner is alive and out of reach. That takes about a second, after the seconds in which the cut is noticed.

A drop with a purge had [the same fault](purge-in-a-cut.md).

Test: `WrittenInACutStoriesTest`.
