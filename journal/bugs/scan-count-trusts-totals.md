# `firth scan --count` trusted an engine's totals

Found by the test of the engines. After Spark wrote through a branch, it said 1 for 8 rows: Spark starts a summary's totals at 0 on a new branch.

The count now adds up the manifests' entries, and reads the files that have deletes. Cost: it reads every manifest. Test: `test_an_engines_file_and_totals`.
