# The Spark example could not import frames of 100 kB

**Found by** the test of the clients, with a node of 2 GB. Every attempt got 400 for a page that was too large.

**Cause.** pyarrow looks at a page's size only after 1,024 values, which made pages of 100 MB.

**Fix.** The example has it look after 16. Vouching for the pages would have passed too, but Spark can hold strings that are not UTF-8, and only the node looks for those.

**Test.** `test_the_example_writes_small_pages_of_large_values`.
