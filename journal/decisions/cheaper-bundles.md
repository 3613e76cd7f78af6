# Cheaper bundles

## The problem

`fleet-gateways` filled 32 cores and broke the 15 s. I had guessed that copies of rows on the heap were the cause.

A profile of a quarter of it (three nodes, 374 MB/s, 3.75 cores) gave the protocol threads a third of all samples. Of their 4,369:

| Work | Samples |
|---|---|
| Single robots' writes and answers | About 930 |
| JSON of the bundles' calls | 670 |
| Copies of gateways' rows, outside the log | About 400 |
| Sockets to peers | About 390 |

So the guess explained a tenth. A gateway's write has one row for each robot, and falls in up to 64 buckets. Most of the cost was for each piece and each bundle, and a busy coordinator could make a bundle every 8 ms, though a log closes a segment only every 60.

By the code there was a second cause. One proposal is out at a time, and a bundle held 4 MiB. On starved nodes an exchange takes hundreds of milliseconds, so a backlog could not make bundles larger.

## What was changed

- A coordinator makes one bundle for each segment of its log, just before that closes. All tables do so together, so their calls share packets. With a backlog it goes on at once.
- A bundle holds 16 MiB, as one by letter already did.
- Pieces are listed in binary beside their rows, and offsets are two lists of numbers.
- A call's rows are copied once on the way out, into blocks of 256 kB. Netty takes larger buffers fresh from the kernel.
- The thread that checks a write copies it, and not the loop. It is split as it arrives, and counts twice against the memory only if it had to be sorted.

These were measured only together, on 32 cores of an AMD EPYC that also ran the clients and the store, in turn:

| Commit | MB/s of 1,500 | MB/s for each node core | Gateways' median ack, s | Longest wait, s |
|---|---|---|---|---|
| f6e85630 | 785, 831, 985 | 60, 65, 72 | 14.7, 14.6, 12.2 | 45, 43, 42 |
| 11c20a00 | 1,055, 1,145, 1,186 | 84, 87, 88 | 9.0, 7.8, 6.4 | 41, 36, 26 |

The second commit also has [the changes for trouble](bundles-in-trouble.md), and a few to takeovers.

**That is a third more for each core, and still a miss.** No run counted. The machine tips over at about 1,100 MB/s: the clients take 13 cores, 3.5 of them for collecting garbage once they have a backlog, and the store 3.
At 88 MB/s for each core the nodes would need 17.

## What is left

| Option | Expected |
|---|---|
| Keep a coordinator's rows off the heap | They live through young collections. Collecting is 5% of a calm node, and 12% of a starved one. |
| A binary form for all of a call | JSON is still 8% of the protocol thread. |
| Keep an ID for life only in its home | Every bucket with rows stores it, so that a lost answer can be given again. Recent IDs would do for that. |
| Read a large frame into pooled blocks | It grows by doubling, in memory that is zeroed each time: 5% of the stream threads. |

## Calls in binary

With few writes in each bundle, calls are nearly all of the cost. Eight nodes that took 30 MB/s of small rows, nine tenths from gateways, into six tables of 64 buckets needed 3.7 cores.
By arithmetic that was about 9,500 calls a second, so 170 µs for a call at both ends together. JSON was a quarter of the protocol threads' samples.

`MessageCodec` writes by hand what every bundle needs, and leaves the rest to JSON. In one run each, on shared cores, the protocol threads went from 2.09 to 1.84 cores, while threads that had not changed took a tenth more.
So a call costs about a fifth less. The rest is flat: sockets 17%, and then futures, lambdas and maps.

## Large frames in blocks

A frame that takes several reads is now gathered in pooled blocks and joined once, on the heap if a coordinator will keep it there.
Before, growing and then copying it were 112 of the stream threads' 1,178 samples, on a sixth of `fleet-gateways`. The change was not measured by itself, as 1% of a node is below the noise.

## Many owners

In the simulation without costs, 70 nodes all coordinated writes of about 55 buckets. Calm writes took up to 1.5 s, and both limits held through a pause and the loss of seven nodes, in four seeds.

- The pause first seemed to cost 9 to 11 s. That was the test's sender, which waited for the paused node as a Flight client does. A trace on 32 nodes showed the others served again after 5 s.
- It also showed two coordinators losing a second more. They heard of a bucket's new owner, then finished an older read of its record, and proposed to the frozen one. They now go by epochs.
- With senders that leave a silent node, 30 nodes kept writes waiting for 5.6 to 6.5 s in six seeds. The goal is 5 s.
