# A large double became another integer

Found by the test of bulk imports. 1700000000123456768 became 1700000000123456800 in a `long` or `decimal`. Row-by-row conversion passes numbers as text, and used the double's shortest form.

From 2^53 on the exact digits are passed. Below that the shortest form of a whole number is exact, and 0.1 should stay 0.1. Test: `test_large_doubles_keep_every_digit`.
