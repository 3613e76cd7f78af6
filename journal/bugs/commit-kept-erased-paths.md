# An import that committed as an erasure ended kept erased paths

**Found by** reading the [fix for erased paths](erased-value-in-an-inputs-path.md), and shown by a test that holds up the commit's put.

**Cause.** A commit copies the runs of the table's record of loaded files into the next record, and each run's bounds are two paths. The erasure widened the bounds in the records that it listed, and the commit stored its copy after that.

**Fix.** While the head marks an erasure, commits and rebuilds store their records without bounds. An import that read the head before the mark was open then, and the erasure waits for it to close. One that reads the head after the mark has gone finds only widened records.

| Other option | Verdict |
|---|---|
| List again until nothing changes | A put can still land after the last listing |
| Never store bounds | Every nightly import would read the runs of all earlier nights |

**Cost.** Dated folders do not spare reading the runs that were made during an erasure. The erasure widened nearly all of those anyway.
By reading, a rebuild or an aborted import's commit that is paused throughout a whole erasure can still store bounds, like any late upload.

**Test:** `ErasedInputsTest.aCommitThatRacesItBringsNoPathBack`, which was expected to fail. It now also marks the erasure in the head, as a real one does.
