# Reading the code against Iceberg's own

## The problem

Firth writes Iceberg's files by itself, and every test that read them back passed. But those tests asked what the writers had thought
of. So the finished code was read beside Iceberg's source and specs, asking what a reader or an engine's maintenance would do with each thing that we write.

## What it found

| Fault | How we knew | Options, and the choice |
|---|---|---|
| A commit of unknown outcome got 503 | In Iceberg's source of April 2025, the client repeats a request on 503, and takes it for a failure that may be cleaned up after. Either way it can delete the manifests of a commit that won. No such client was run. | 500, which the REST spec gives for this |
| An engine's search for orphans would delete the head's checkpoint | No metadata file named it. Our own test of "nothing else is left" carried an exception for exactly that file. | Hide it, or name it in the metadata log. Naming it is true, and removed the exception. |
| The same search would take an open import's files | They lay in the table's folder, unreached | Check every file again at commit, which costs a read for each, or use a folder that the search skips: `_imports`. Spark's action now runs in a test. |
| Filters on UUIDs lost rows in Java readers | The encoder's test skipped UUIDs, with a comment that blamed Iceberg. With the skip removed, 6 of 100 seeds failed. | No bounds at all, or bounds only where signed and unsigned order agree. The second keeps the skipping of row groups in files sorted by a UUID key. |
| A delete by range could drop an imported file's NaN rows | Both libraries take a missing NaN count for zero. PyIceberg says that `x < 100` matches all of a file with bounds 1 and 2 and no count. | Read the pages, invent a count, or give no bounds. No bounds: it costs pruning by floats in files that others encoded. |
| A column that took a dropped one's name would show its values | A name maps to one field ID, and imported files may have no IDs | Keeping the old mapping would misread the files that engines add later. The schema change is refused instead, only in tables that have or may get such files. |
| A branch's own retention was ignored, and a purge ignored `gc.enabled` | The spec, and Iceberg's own purge | Follow both |

Two of these had been seen and written around in a test. An exception in a test's oracle deserves a second look.

## A wrong guess

Leaving out the ranges of UUID partitions was expected to make PyIceberg find those rows. It still found none: version 0.11 compares
a partition's `UUID` object with the filter's bytes. That is beyond our reach, so the test checks only that the manifest is not skipped.

## A second reading, from the user's side

The signer, the Parquet writer's new dictionary and levels, the LZ4 decoder and the catalog were read again, and nothing was wrong in them.
The faults lay where two parts each did a reasonable thing. Each was first shown by a test that failed on the old code, except in the Java client, where it was read.

| Fault | Why the tests missed it | Options, and the choice |
|---|---|---|
| After a rename, both clients refused the former name as soon as they refreshed their schema. The Java client does that every minute. | The old firmware in our test never had cause to refresh | Keep every layout that a client has seen, which fails at its restart, or let the node list the former names. The node does, since it already decides which are safe. |
| Python sends dicts with every column, so dropping an unused one refused all its writes | No test dropped a column under a Python writer | Send only the columns in use, which changes the Arrow schema and so stalls the stream, or convert again after a refusal. The second costs nothing until it is needed. |
| `written` said false for the key `1.5` of a `decimal(9,2)`: it hashed 15, not 150 | Only string keys were asked about | The key is now parsed and hashed by the code that writes use |
| Python's imports turned 1e300 into infinity, and 1.239 into 1.24 | Only unknown fields were tested, and pyarrow calls these casts safe | Cast back and compare |

## Left as it is

History thins out, and the snapshot log keeps the entries on both sides of a gap. The spec says to drop all those before an expired snapshot,
which would end travel in time after three minutes. A query by time therefore got the latest retained version, [until the gaps were logged](../bugs/query-by-time.md).

The S3 client was read beside the API text and retry rules that botocore ships. Two passing errors that come with status 400 were
taken for final, and are now retried. It has still never met Amazon S3. Reading the Arrow and Flight code found nothing, though only
Arrow's message schema was at hand.

## A third reading, beside the texts

The first two readings leaned on memory. This one had the texts open, as of August 2026: Iceberg's table spec, its REST OpenAPI and its Java source;
`parquet.thrift`, `LogicalTypes.md` and `Encodings.md`; Arrow's `Schema.fbs`, `Message.fbs`, `Flight.proto` and IPC chapter; and botocore's S3 model.
The encoders were right again. Most faults lay in what Iceberg's library accepts without a word, which we had taken for a check.

| Fault | Why the tests missed it | Options, and the choice |
|---|---|---|
| After a drop of a column, PyIceberg could not scan a table with imported files that lack IDs | The one test that dropped a column read only the files with IDs | Keep the stored mapping's entries, or rebuild them from the old schemas. Both: the first survives an engine's removal of schemas, and the second repairs tables. |
| A transform such as `days` was accepted. Rows were acknowledged, no flush could encode them, and after 8 s the node gave up every table's buckets. | Our own tools parse transforms strictly; the library takes any text | Refuse the rows or the spec. The spec, so that the mistake shows where it is made. A table already stuck commits its rows once its spec is changed. |
| `write-default` was ignored; a `decimal(2,5)` is not valid Parquet | The library allows both in format 2 | Defaults would have to go into every converter and both clients, for a feature of format 3. Both are refused, but only in new columns. |
| With `snapshots=refs` the snapshot log was cut too. Java fetches the snapshots later but not the log, so a query by time took a tag's version. | No test loaded lazily | A log of one entry would turn the wrong answer into an error for free. The whole log costs about 15 kB a load at 230 versions, and is what the spec says. |
| Iceberg's Java client writes a space in a path as `+` | Our test's server decoded paths as Iceberg's does, and the real one as HTTP does | Decoding every `+` would break clients that send it bare. The Java client names itself in a header, so only its paths are read as forms. |
| A copied manifest lost the partition values of a dropped column, and its header did not parse | Tables with streams refuse that drop, and the others were not tried | Bind the spec to the last schema that had the column |
| Before 1970, the library puts the instant 0.999999 s into an hour in the hour before | Our oracle was the same library | Cut to the minute first, as was done after 1970 for speed. Java's filters allow for both answers. |
| Imported bounds were trusted without `column_orders` | Every stock writer at hand gives it | Without it, trust numbers, which have one order, and bounds that are equal |
| A zstd buffer whose length counts its padding was refused | No writer at hand does that | Decode frame by frame |

A wrong guess: a spec of only `void` fields looked sure to fail in the manifest, and works.

Every primitive type was then written under every transform that takes it, 62 tables, with extreme values, compacted, and read by PyIceberg with filters.
That showed one more fault, not ours to fix. Iceberg's Java library writes and reads a `fixed` partition value with a length before it, against Avro's rules,
and PyIceberg follows the rules. No bytes suit both, so the manual says so.

`max-ref-age-ms` was left unapplied then, since the manual had promised that tags stay. Applying it was later [tried and undone](../bugs/tag-gone-at-once.md).
