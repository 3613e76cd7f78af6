# Other shapes of write, and the formats' fine print

## Looking for cliffs

We ran each shape on real processes, and timed the conversions alone on one thread, at sizes a factor of ten apart. The machine was shared with other work,
and the same loop ran at two speeds, 40% apart. The shapes through the Java client had no cliff: see [the figures](../runs/figures-0.1-speed.md#ways-in-and-shapes).
The cliff was in a way in that we had only tested for correctness: compressed Arrow.

| µs to convert one write | Not compressed | LZ4, before | After | zstd, before | After |
|---|---|---|---|---|---|
| 20 events | 7 to 13 | 147 | 15 | 171 | 52 |
| 200 events | 55 to 77 | 1,152 | 142 | 395 | 205 |
| 2,000 events of 2,000 robots | 700 to 1,000 | 34,631 | 1,119 | 1,995 | 1,156 |
| 5 rows of 400 sparse columns | 73 to 83 | 10,303 | 118 | 9,460 | 185 |

A body under 256 KB is converted on the thread that read it, so those milliseconds also held up other connections. Arrow compresses each buffer by itself, and we
made a zstd context for each, at 11 µs. There is now one for a batch. For LZ4 we had used Commons Compress, because pyarrow's blocks refer to earlier ones and it can follow them.
It managed 30 MB/s. A frame whose whole output is one array is simple to decode, so we wrote those hundred lines, and test them against that library's frames and pyarrow's.

## JSON

| Change | Before | After | Verdict |
|---|---|---|---|
| Prepare a column's name for the parser when it is first seen, not for every column in every request. Five rows, 4,000 columns. | 115 to 172 µs | 79 µs | Kept. Narrow tables did not change. |
| Let Jackson decode base64 as it reads, with no string between. One value of 8 MB. | 34 ms | 28 ms | Dropped: within the noise, and a second set of rules for base64. |
| A JSON parser of our own | | | Not built. Jackson's tokenizer is about a tenth of a node's CPU under HTTP, and sending the answers is as much. |

## Reading the specifications again

Every reader that we test with had accepted our files, and every writer's streams had been read. We compared the code with `parquet.thrift` and with Arrow's
message and Flight definitions all the same, and looked at what Arrow's Java library writes.

| Finding | Done |
|---|---|
| A second schema on a Flight stream got an error as a bad batch, and the batches after it were read by the first schema. Two columns of one type in another order would have been swapped silently. | It ends the stream |
| Arrow for Java compresses an empty buffer to a length of zero with no frame. With LZ4 that refused any batch with a column of only empty strings or null ones. | Read |
| A Flight message whose header has no type was taken for a batch | Passed over, like one with no header |
| Run-end encoding, a standard layout, was refused | Read |
| Parquet requires `nan_count` for floating-point columns. Without it a reader must assume that there are NaNs. | Written |
| Parquet requires the older converted type on times and timestamps, also on those without a zone | Written |
| `PLAIN_DICTIONARY` is deprecated | Kept. It is valid, and parquet-java still writes it in version 1 files. |
| A chunk with a NaN may have bounds of its other values | Still none, as older readers would skip it when looking for NaN |
