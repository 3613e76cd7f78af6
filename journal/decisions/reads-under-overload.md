# Loads of tables under overload

## The problem

A node ran 64 reads at once, and queued 2,048 in order. A load takes about 160 ms, so it answered 400 a second. At 600 a second the queue was always 5 s long.
Readers that gave up after 2 s then got none of 6,000 answers, from a node that used 0.31 cores on answers that nobody was waiting for.

## Options

Only the chosen ones were built. The verdicts on the others are reasoning.

| Option | Verdict |
|---|---|
| Only more slots | It moves the cliff. Each load also holds two connections to the store, which the log needs. |
| Only drop requests whose connection has closed | Not enough. The oldest live request is always about to be given up. It is kept, since it costs nothing. |
| Refuse after a fixed wait | A short wait refuses bursts that used to be answered, and PyIceberg does not retry a 429. A long one fails impatient readers. |
| Last in, first out | The oldest requests get neither an answer nor a refusal. |
| As in CoDel: no limit until the queue has stood for 5 s, and then 0.25 s | Chosen |

Beside that:

- Loads get 256 slots, half of one store thread's connections. Lists and plans can hold much memory, and stay at 64.
- Up to 32 waiting loads of one table start together in one slot, since they share their reads of the head. So a backlog on one table makes batches larger, and takes at most 8 slots from the others.
- Tables take turns, and what waits is bounded by its memory and not by a count. One table may have half. Before, the loads of one stuck table could fill the queue for all.
- A read that takes over a second used to give up its slot. With 256 slots, a stalled store would so have got 256 more loads each second. Such slots are now freed 16 ms apart, which is the old rate.

## Result

One node with 500 idle tables, 600 loads a second, each given up after 2 s: 6,000 of the last 6,000 were answered, on 0.35 cores. That is one run, and the added slots alone explain it.
`ReadsTest` shows the rest on a simulated clock. Offered 5,000 a second by senders who wait 1 s, it answers over 95% of what its slots allow, which is 1,600 a second at 160 ms each.

On a real node, 2,400 loads a second for 25 s got 1,920 answers a second, steadily, on 0.76 cores. The rest got 429, none in the first 5 s, and no load was given up.

## Not changed

`GET /api/tables/T` and its `/buckets` do not go through this queue. Calls with bodies wait by memory, in order, and those whose senders have left are still parsed.
