# Bundles under faults, from the clients' record

Writes of several keys had just moved to bundles, and write IDs had been given homes. Do P1, P2, P3, P5, P6 and W2 hold on real processes, and across an upgrade from 0.3.0?
The recorder and its checker were written from the manual, and use neither the audit's checks nor the simulation's. They were throwaway scripts, and are not in the repository.

## Method

Four nodes of 1,200 MB, the stand-in store at 50 to 200 ms, and two tables of 16 buckets, doubled up to 64. Up to three clusters shared seven cores of a busy machine, so the times are rough.

- **Writers:** 18 HTTP senders, four groups of three that race for one ID, two Python writers and two Java clients. Each stream mixes writes of one key and of up to 40 rows of any keys, with uneven keys.
  Three runs added writes of 1,500 rows. IDs had all four forms, or were the clients' own. About a fifth of the calls repeated an ID, with the same rows, other values, other keys or more keys. Some HTTP writes were tried once and abandoned.
- **Faults:** `kill -9` of one, two or all nodes, of the committer, of three in a chain, and of all again just after their restart; pauses; drains; a node cut from the store; slow or late log puts; lost replies; a paused store.
  Doublings and added columns began just before faults. Coordinators were not singled out: any owner can be one.
- **Reading:** PyIceberg read every snapshot's manifests and scanned the last, and pyarrow read the files. A poller loaded each table several times a second.
- **Checks on the last snapshot:** acknowledged writes are there once and unaltered; an ID has one set of rows; refused writes are absent; `id_reused` means that other rows are there; repeats are called duplicates;
  acknowledged offsets match; each key is in the order of the write, of the stream and of real time.
- **Checks on every snapshot:** no write is there in part, no row goes away, and it is a cut in time.

The checker named each of five planted errors: a lost, a doubled and an altered row, two swapped offsets, and a file missing from one snapshot.

## Results

| Build | Run | Faults | Writes stored | Of several keys | Snapshots | Longest wait | Longest invisible |
|---|---|---|---|---|---|---|---|
| c0114b72 | Kills, a pause, a drain | 8 | 12,691 | 6,284 | 138 | 12.1 s | 6.1 s |
| c0114b72 | Overlapping faults | 10 | 11,509 | 5,717 | 132 | 13.7 s | 5.5 s |
| c0114b72 | Store faults, grace of 20 s | 10 | 15,095 | 7,498 | 170 | **15.6 s** | 4.7 s |
| c0114b72 | Large writes, 1 s between faults | 12 | 11,841 | 5,800 | 143 | **16.0 s** | 7.4 s |
| c0114b72 | Upgrade | 3 | 5,302 | 2,496 | 72 | 7.5 s | 6.4 s |
| c0114b72 | Upgrade during a doubling | 5 | 7,771 | 3,825 | 112 | 6.9 s | 3.3 s |
| 7b99e913 | Mixed | 8 | 9,165 | 4,517 | 117 | 13.5 s | 5.7 s |
| 7b99e913 | Upgrade during a doubling | 2 | 3,768 | 1,822 | 57 | 7.4 s | 3.3 s |
| 9f1fc075 | Mixed | 4 | 4,863 | 2,353 | 51 | 10.2 s | 5.6 s |

No check of rows, order, offsets or snapshots failed. There were 15,236 duplicates and 11,387 refusals with `id_reused`. Times leave out the spans in which the store or every node was down.
Both waits over 15 s were a Python writer's, and spanned more than one fault.

For an upgrade, every node of 0.3.0 was killed under load, and the new build opened the store. All 3,703 IDs from before the new nodes were ready were then sent again, and none added rows twice.
A Java client of 0.3.0 went on with writes of one key. Those of several were refused, as the changelog says.

## What was wrong

The first two were found without faults, by sending other rows under IDs of 0.3.0. The recorded load left that out, since the manual promises less for such IDs.

| Finding | Evidence | Afterwards |
|---|---|---|
| `compare=true` and `written` with rows **added rows**, if given a write of 0.3.0 and a row in another bucket | 40 comparisons took a table from 240 to 274 rows | Fixed in 7b99e913: it stays at 240 |
| A true repeat of a write of 0.3.0 got `id_reused` once other rows had got in under its ID | 24 of 40; and 5 of 80 where 0.3.0 had let them in. 0.3.0 itself called all of them duplicates | Fixed in 7b99e913: 120 of 120 are duplicates |
| `Admission.serve` threw a `NullPointerException`. It tested a line twice, by a clock that moves within a task, as the simulation's does not | Once, in a node's log. By the code its queue would never be served again, but the node was killed soon after | Changed in 9f1fc075. It is too rare for one run to confirm the fix |
| **The 15 s is missed** when two of five nodes are cut from the rest and a node is then killed, with writes of up to 40 keys. This was a separate test, with relays | Of about 2,540 writes, 56 were late at c0114b72 (18.7 s, full CPUs); 76 and 141 at 7b99e913 (16.8 s and 24.5 s) | At 9f1fc075, one run on idler cores: 3 were late, by 0.1 s |

With IDs of the new build, repeats, `written` and comparisons were right after a rename, a widening, two doublings and a restart. A write of 400,000 keys took 2.2 s.

## Mistakes, and what was left out

The checker first reported rows of refused writes, and broken order, after an upgrade. The recorder itself had sent the old client's refused writes again over HTTP.
It now accepts those rows if that repeat was acknowledged as new, or if the refusal said that an earlier try may have been written. One more upgrade run was lost to a bug in the recorder, before any check.

Not tried: rows' order under cuts between nodes, TLS and tokens, partitioned tables, dropped columns, wrong clocks, damaged objects, sustained overload, and stores of 0.1.0 or 0.2.0.
