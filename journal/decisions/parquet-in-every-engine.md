# An imported file that means the same in every engine

## The problem

Parquet that "fit" its table was copied as it was, and fitting had been judged by types, mostly with PyIceberg. Other engines disagreed.
Polars could not read files without field IDs. Spark missed rows by UUID and failed on uint8. INT96 in the year 9999, and Spark's old calendar, gave other dates with no error.

We went through `parquet.thrift` and `LogicalTypes.md`, and made pyarrow write each type in each encoding. Those files, and the ones in
apache/parquet-testing, were imported and compared value by value in PyIceberg, Polars, Spark and `firth scan`. Some were also filtered by each column's least and greatest value.
The resulting table is in [the manual](../../docs/importing.md#parquet).

## What to do with a file that is nearly right

| Option | MB of input per CPU second | Verdict |
|---|---|---|
| Convert the whole file row by row, as was done for milliseconds | 9 | INT96 is Spark's default, so a common input would have become about 70 times slower |
| Convert only the column chunks that need it, and copy the others | 114 with a column of milliseconds, 140 with one of INT96 | Chosen |
| Change only the footer | 608, 635, 660 | Chosen wherever the pages are right |

These are one process on one core of a busy machine, with its start, on the ten columns of `measure/imports.py`. The inputs were 0.7, 1.9 and 9.5 GB.

More can be done in the footer than we expected. Every old way of nesting lists gives the same levels as the standard way, so only the schema changes.
The row converter now reads the standard file too, and has lost its own code for units, unsigned integers and old lists.

The copy also walks the page headers. That finds a chunk's true length, which one old writer understated, and checks the checksums that pages have.

## What a node does about INT96

A footer has no bounds for it, so a node cannot tell a harmless file from one with the year 9999, the usual "no end" of a history table.
Reading the column would send rows through nodes. It is refused, with the Spark setting that avoids it. That breaks workers which used to work, loudly.

Bounds of UUIDs are refused only if their signs differ, which is the rule of Firth's own writer. Seen from the two ends alone it is not a proof: a value that shares
its first eight bytes with an end, and is of another variant, would still be missed. `firth import` and the Python client write no such bounds.

Bounds of floats are left out by `firth import`, since they hide NaN from filters. That costs the skipping of row groups by floats. A node takes them, or it would refuse every stock writer.

## Checking the parts at the commit

Reading each part's list of files made a commit read three times the bytes at 100 files a part, and the test of a commit's cost failed.
Checking only manifests is constant, but a search for orphans goes by age, and the files are older. So a commit lists each part's folder, and compares the digest
that the part's record already has. It reads the list of files only if they differ. The listing still grows with the files, by one request for each thousand in a part.

## Wrong guesses

- Spark seemed to read booleans in pages of version 2. Our table had a nested column, which switches Spark to its row reader. A filter on that one column
  used the vectorized reader, and failed. The comparison now uses both.
- The first test of all engines passed on the old code. One uint32 column had sent every file to the row converter, which was right all along.
- We expected Spark to fail on the delta and byte-stream-split encodings. With Iceberg 1.12 it reads them. Polars is the one that cannot, for bytes of a fixed length.
- A narrower decimal is a legal promotion in Iceberg, but Polars refuses it. So the new footer declares the column's precision.

## Results on apache/parquet-testing

Of the 88 Parquet files under `data/`, 59 give the same values in all four engines, and one differs only by PyIceberg's reading of a null map of structs, which it also shows on its own files.
The other 28 are refused with their cause: 13 are encrypted, 10 have geometry, 2 have wrong checksums, and one each has an unknown logical type, a page of 1 GB, and a timestamp that overflowed in its writer.

Two holes remain, both from not decoding. A page that is corrupt and has no checksum is copied. And a node takes a reported file whose footer understates a chunk's length, on which Iceberg's Java reader then fails.
