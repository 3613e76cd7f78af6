# Other writers' Parquet: believe the pages, and read them in one way

Up to 0.4.0 an import believed a file's footer and copied its pages, unless a list of known faults objected. An erasure had a second reader and writer, Iceberg's, without the import's rules.
Thirteen bugs came of these two choices. Several deleted or changed rows.

## Decision

- The importer writes all of a chunk's metadata from its pages: nulls, bounds, the histogram of levels, encodings and sizes. The input's footer only suggests whether copying is worth a try.
- It copies plain and dictionary pages that are not empty, are fully padded and are small. It converts the rest.
- A node compares a worker's footer with the pages, and refuses the file if they differ.
- An erasure uses the import's conversions and writer, and skips no file or row group by another writer's statistics.
- On a node, both go through `PageReads`, which claims memory by the pages' headers before it decodes them.

| Option | Verdict |
|---|---|
| Add Polars, DuckDB and fastparquet to the list of faults | The list is always one writer behind |
| Drop all statistics | Right and cheap, but no filter could skip a file, and retention could drop none |
| Mend only the manifest | Engines also skip row groups by the footer |
| Let a node mend a worker's footer | The store copies those files by itself. A node would have to upload every byte again. |
| Convert every chunk | Converting three of eight columns already doubles an import's CPU |
| Refuse from workers all that the importer converts | That would break workers that write valid DELTA pages, as 0.4.0 allowed. A node refuses only pages with a known departure from the format. |

## Cost

CPU seconds of `firth import`, with the JVM's start, on four cores of a shared machine. The input is 20 million rows of eight columns in ten pyarrow files, with snappy. The releases ran in turn, three times each.

| Input | 0.4.0 | Now |
|---|---|---|
| Defaults, 1,009 MiB | 14.9 (14.5 to 15.0) | 17.5 (16.4 to 19.1) |
| One INT96 column, 1,027 MiB | 16.5 (15.9 to 17.3) | 20.6 (18.5 to 21.3) |
| Three DELTA columns, 814 MiB | 12.7 (12.7 to 13.2) | 27.6 (26.5 to 28.5) |

The slowest is 29 MiB for each CPU second. 25 TB in eight hours asks 4.3 MB/s of each of 200 workers. That is arithmetic.
On the nodes' side, `python -m measure.hollow_import DIR PORT 200 50 134 60` took 1.34 TB from 200 workers in 79 s, in one run on three cores. That is 17 GB/s, where 0.87 are needed. Its files were hollow, so it says nothing of the workers or the network.

An erasure now reads the condition's columns in every imported file, where bounds could rule most of them out. That was not measured on a large table.

## Checked against 0.4.0

Both releases took apache/parquet-testing's data files, but for its one of gigabytes, and 300 seeded files from pyarrow and Polars with random nested types.
The importer accepted the same 362 files. pyarrow and Polars read the same values from both releases' output, except that pyarrow now gets the rows of the two files with empty pages.

As a worker's files, 26 more are refused: 21 of Polars's 75 with small pages for their counts of nulls, two old files for their decimals' bounds, and three for empty pages.
One of those three is pyarrow's own, with pages of 100 bytes, and pyarrow reads it rightly. It is refused all the same, since whether a reader gets past an empty page depends on where it lies.

## What is still believed

A worker that sends `"check_pages": false` vouches for its footers, [as far as it can](../bugs/import-unchecked-pages.md).
Page indexes in a worker's file are not compared with the pages.
