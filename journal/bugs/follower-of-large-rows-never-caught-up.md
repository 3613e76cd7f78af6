# A follower of large rows in many buckets never caught up

**Found by** the test of the clients, with no fault: 10 MB/s of 900 kB frames in 64 buckets, and a follower that began 229 rows behind.

**Cause.** Each call read a whole row from all 64 buckets, waited for the last, kept five and dropped the rest. The decoded files no longer fitted the cache.

**Fix.** A node remembers the size of the rows in each table's last answer. If one from each bucket would overfill an answer, it reads the buckets that are furthest behind, as many as fill five answers, and answers as soon as one is full.

| Version, on a busy machine | Rows behind after 90 s | Bytes read for each one sent |
|---|---|---|
| Before, two runs | 861, 901 | 12.8 |
| Only as many buckets as fill one answer, two runs | 440, 493 | 1.7 |
| Five answers' worth, and no wait for the rest, one run | 1, and 2 after 15 s | 1.8 |

The first try wasted little, but each call then waited for its own trips to the store. Reads that come too late for one answer leave their rows decoded for the next.

**Test:** `TableReadTest`.
