# Every HTTP route on a small node, in a stall

One node of 1200m shared three cores with its store and the senders. The store answered in 50 to 200 ms, and was stopped for 2 s as each route's requests began. Another table was written throughout. It was one run.

- Each of 28 routes that take a body got 183 requests at once: two with 32 MiB of empty objects, one with a string of 30 MiB, 30 with 1 MiB of empty objects, and 150 with 60 kB of them.
- Sixteen routes that only read got 150 connections each, four routes at a time. Each connection sent eight requests and read nothing for 7 s. Their table had 5,000 columns and 256 buckets.

The node lived, and never rejoined. The other table's longest wait was 3.3 s.

Of the 150 commits of 60 kB to the wide table, 45 were answered within 40 s, and the sender gave the others up. Large calls about one table run one at a time.

**Not covered:** the bodies were valid JSON but no valid calls, and the imports did not exist, so most were refused once measured or parsed. Compressed, Arrow and protobuf bodies are in `test_heap.py`, without a stall. No Kafka call was sent.

## Earlier cases, run again

On the same three cores, all 16 cases of inputs that ended a node, and of tokens that did too much, held with their controls. The case of imported pages first passed for a wrong reason: its report lacked `expected_rows`, and was refused unread. With `uncounted` it was accepted, and the node lived.

Of 21 older cases of stuck tables, stalled nodes and tokens, 19 held at once. Two failed while they shared the cores with another case and a build. In one, a write of 11 million rows got its owner replaced. In the other, lists of nulls stayed invisible for 19 s.
Alone, each held twice of twice, and the nulls took 8 s. On 0.4.0 each held in one run, and the nulls took 5 s. We did not find out whether that difference is more than noise.
