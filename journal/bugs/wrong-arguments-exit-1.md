# Wrong arguments exited with 1

Found by the test of the operator's tools. Only what picocli itself refused gave the manual's 2. The commands' own checks, such as `--buckets` without `--key`, throw `IllegalArgumentException`, which now gives 2 as well. `--from` and `--limit` are checked for a sign.
A class of its own would tell these from a library's exceptions, but the client and the importer check arguments too. What a node refuses is still 1. Test: `test_wrong_arguments_exit_with_2`.
