# An import's copies swamp a slow store

**Found by** the test of the fixes to imports, on real processes. Four nodes each copied 32 files of 25 MB on a stand-in store with one core.
The store made 228 to 323 copies of the 128 files, up to 3.5 times their size. In one of two runs on one core, reports got a 503 after the eighth try. No acknowledged data was lost.

**Cause**, read and not traced. `Copy` allows each copy 12 s plus its size at 5 MB/s, however many share the store.
`Copier` then begins again under a new name, with no more patience and no fewer at once, while the store still finishes the first.

**Fix.** After a failed try, the copy keeps its place and looks once a second whether it has landed all the same. It does so for as long as the try took, up to 30 s, and each late copy that lands renews that time.
A copy is atomic and conditional on the source's ETag, so one that is found is as good as one that was answered.

A time limit that grows with the bytes in flight was the other option. A request that is simply lost would then wait three minutes, and other nodes' copies would still not count.

**Tests,** in `CopierTest`. A store that copies 20 MB/s made 165 copies of 32 files, and now makes 32. So does one of 2 MB/s. It was not run again on real processes.

**Cost.** A copy that is really lost is begun again up to 30 s later than before. A copy in parts is still aborted when a part times out.
