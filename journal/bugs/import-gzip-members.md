# An import dropped the rest of a gzip file

**Found by** the test of bulk imports, in 0.2.0. **How it showed.** A file of ten members, with a wrong bit in the second one's header, gave 100 of 1,000 rows and exit 0.

**Cause.** The JDK's `GZIPInputStream` takes anything that it cannot read as a header for the end. That includes a failed read, so an outage of the store at such a byte would have cut a good file short.

**Fix.** Files are read a member at a time ([first with Commons Compress](gzip-pipe-rest-dropped.md)). Zeros between and after members are skipped, anything else is damage, and a failed read stays a failed read.

**Test.** `GzipMembersTest`, which fails a read at every byte. **Cost.** 548 MB of CSV went at 68 MB per CPU second, against 70 (one run each, on a busy machine).
