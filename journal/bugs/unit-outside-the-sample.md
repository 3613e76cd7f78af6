# A duration that no sampled file had was refused

Found by the test of the fixes for files. A plan pinned units from 16 files, and workers took "not pinned" for "has no unit".

Letting such a column pass would let two workers mix units. Instead, if the sampled Parquet files all lack a column or give it the null type, the plan reads every footer, 32 at a time. That cost was not measured.
A duration is still refused where the sample is all text, or shows the column as plain numbers. Test: `test_a_unit_that_no_sampled_file_has`.
