# A write's digest is an XXH64

## The problem

A repeat was told from other rows by the CRC32C of its rows. A CRC is linear: every value that ends in its own CRC32C has the same one.
A robot that reused its numbers for 50 new frames of that kind had all 50 acknowledged as duplicates, and dropped.

## The hash

One thread, direct buffers, the best of five passes, on a shared machine. Each candidate first hashed heap buffers, as a node does too.

| Hash | 200 B | 10 kB | 1 MB |
|---|---|---|---|
| CRC32C of the JDK | 6.7 GB/s | 35 | 57 |
| **XXH64, lz4-java 1.10.1 (JNI)** | 4.8 | 18 | 20 |
| komihash 5, hash4j | 3.4 | 12 | 12 |
| rapidhash 3, hash4j | 2.3 | 10 | 11 |
| XXH3, hash4j | 3.8 | 7.6 | 8.6 |
| XXH3, zero-allocation-hashing | 2.6 | 5.8 | 6.0 |
| SHA-256 of the JDK | 0.9 | 1.7 | 1.7 |

We expected XXH3 to win, but its speed comes from vector instructions, and both Java versions were slower than plain XXH64 in C. At 1.5 GB/s, XXH64 takes about 0.08 cores of a whole cluster.
It is no defence against a sender that looks for collisions, but such a sender can only drop its own rows.

The CRC32C stays as the rows' checksum, since a segment's checksum is joined from those of its entries without another pass.

## Where the bits go

A stored digest is a key in a sorted run, and a key has room for 32 bits of it beside the ID and the schema.

| Option | Verdict |
|---|---|
| A new kind of run with wider keys | A second encoder, cursor and merge |
| Fewer bits of the writer's hash | Two writers would share digests far sooner |
| **Two neighbouring keys, with half each** | Chosen. The encoder and the merge are unchanged, and old keys lie in the same runs, told apart by one bit |

A digest now takes about 12 bytes on the store where it took 7, and the last minute's details take 56 bytes a write where they took 48.

## What went wrong

With the larger details, one seed of the model test needed two waits for one lookup: reading them evicted the ID's block. The interface always allowed that, and the test now does.
