# Good Parquet files were refused if the table was partitioned

Found by the test of bulk imports. A float of 2^-44 "would be changed as a float", since it was printed as a double and that text was judged. It is now printed as a float.
A file of pyarrow's "cannot be decoded", since Parquet's record reader fails on a page with no values. `FilledPages` skips those. Test: `test_good_files_are_split_into_partitions`.
