# An import's copies swamp a slow store (open)

**Found by** the test of the fixes to imports, on real processes. Four nodes each copied 32 files of 25 MB on a stand-in store with one core.
The store made 228 to 323 copies of the 128 files, up to 3.5 times their size. In one of two runs on one core, reports got a 503 after the eighth try. No acknowledged data was lost.

**Cause**, read and not traced. `Copy` allows each copy 12 s plus its size at 5 MB/s, however many share the store.
`Copier` then begins again under a new name, with no more patience and no fewer at once, while the store still finishes the first.

**Fix.** None has been tried. Patience that grows with each try, or fewer copies at once after a timeout, are the next things to try.

**Test.** `CopierTest.aSlowStoreCopiesEachFileOnce` is expected to fail: a store that copies 20 MB/s ends with 165 copies of 32 files. Its control at 100 MB/s passes.
The fake store there repeats `Copy`'s time limit, so a fix to that limit must change the fake too.
