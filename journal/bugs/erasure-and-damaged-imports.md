# An import's damaged outcome stalled every erasure, and a lost one hid its bad rows

**Found by** the test of the operator's tools. With one outcome cut short, an erasure of another table stayed in `deleting`, and named no obstacle. Release 0.4.0 does the same. With an outcome lost, the erasure said `erased`, and that import's bad rows kept their text.

**Cause.** The last step found imports by parsing every outcome in the cluster. A damaged plan or list of bad rows stopped it too.

**Fix.** It now lists the bad rows, failures and inputs themselves, and spares those whose plan is another table's or may be open. Where an outcome is missing, a fresh read of the head decides. A corrupt list or record that may hold values is deleted.
Passing over damaged outcomes would have been less work, but would have turned the hang into the false `erased`.

**Cost.** An erasure lists the table's imported files once more, and all imports' notes. An import of another table whose plan is damaged loses its notes of failures and, after an hour, its list of inputs.

**Test:** `ErasedInputsTest.aDamagedRecordNeitherStopsItNorHidesAValue`.
