# An export to a full disk exited with 0

Found by the test of the clients: `firth scan --json > file` left 3,744 of 20,000 rows, and said nothing. `System.out` hides its errors, and the scan took any for a reader that had left. Every other command ignored them.

`StandardOutput` keeps the error, and any command then exits with 1. A broken pipe is still no failure. Java tells it only by its message, so where that is translated, `| head` gets an error too, which is the safe side.
Tests: `test_lost_output_is_a_failure` and `test_a_reader_that_leaves_is_no_failure`.
