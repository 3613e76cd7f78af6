# Checking pages refused large ones, and ran out of memory

**Found by** the test of the import fixes. Both came with [the check of copied pages](import-undecodable-pages.md); 0.2.0 imported these files.

**How it showed.** pyarrow puts 1,024 values in a page whatever their size. With values of 300 kB the page has 307 MB, and was refused. With 240 kB that compress well, a worker of 2 GB died of `OutOfMemoryError`.

**Cause.** Every page was now decompressed, under a limit meant for conversions, and only compressed bytes were reserved.

**Fix.** Pages have a memory budget of their own, a quarter of the pieces'. It is taken once their headers have been read, since a footer gives only a chunk's total. Conversions take it too.
A chunk whose pages do not fit in it is decoded in mapped temporary files, one such chunk at a time.

**A first fix fell short.** It copied such a chunk with only its checksums and sizes checked, so damage went unseen. Decoding as a stream is not possible: the Snappy and LZ4 decoders take whole blocks,
and Parquet's reader holds a whole page. All of them take buffers off the heap, though.

**Tests.** `LargePagesTest`. **Cost.** Pieces with large pages wait for each other, and a worker may hold an eighth more of its heap. The largest need temporary disk, and are written to it twice.
