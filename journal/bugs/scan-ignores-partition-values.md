# `firth scan` showed null for a column that is only in the partition

Found by the test of the specifications. A file that an engine adds may leave out its identity partition's column, and the reader was given no constants. Now it is. Test: `test_an_engines_file_and_totals`.
