# A partitioned import made a file for each input and partition

Small inputs [shared files](../decisions/import-workers.md) only if the table had no partitions. Otherwise each input was a batch of its own, and a batch makes a file for each partition.

| Option | Verdict |
|---|---|
| Compaction merges imported files | It reads only the Parquet that nodes write, sorted by key and offset. Every small file would also still be put, checked and copied. Not built. |
| The worker keeps an open Parquet file for each partition | Memory would grow with the number of partitions. Not built. |
| **The worker keeps a batch open from one input to the next** | It uses the pool and the memory budget that open files already have |

A batch's buffer never shrinks, so it counts at its largest size, and not by the rows that it has now.

The test imports 200 inputs that each have rows of two partitions. By the old rule that is 400 files. It requires at most 64, since a part reads up to 32 inputs at once.

A Parquet input that fits the table and lies in one partition is still copied as one file, with or without partitions. That saves decoding it.
