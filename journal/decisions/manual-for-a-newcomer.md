# Rewriting the users' manual for a newcomer

## The problem

At a7b715db the README and the pages for users had 27,866 words (`wc -w`), and the whole manual 53,000, against a goal of about 41,000. Reviews of 0.3.0 had found that its words came before any definition. That was still so: the README's known issues spoke of heads, doublings, cuts and committers, and filled well over half of the page. Sentences had been compressed until only their author could read them, such as "A repeat is never taken for a duplicate unseen."

## Options

| Option | Verdict |
|---|---|
| Shorten each sentence further | Not tried. Compression was the cause. |
| Keep the pages, and add a glossary of all their words | Not tried. It adds words, and makes users learn shares, heirs, tenders, ticks and bundles, none of which they can act on. |
| Rewrite each page around what its reader does, and drop what they cannot act on | Chosen |

## What each change gave

| Pages | Before | After the first pass | What went |
|---|---|---|---|
| guarantees | 4,601 | 1,756 | Tests' names and the audit moved to the testing pages, and misses to the known issues |
| catalog | 2,313 | 1,293 | How holds and revisions work inside |
| upkeep | 1,398 | 469 | How merges are planned and garbage is found |
| writing | 2,356 | 1,478 | Old releases, routing, and doubling, which moved to the page on layout |
| operating, now with stores and troubleshooting | 2,996 | 2,124 | Metrics that `/metrics` describes, and how damage is detected |
| reference | 1,934 | 1,347 | A second account of Flight, and the arithmetic of budgets |
| importing, now with import-workers | 2,761 | 2,293 | Calls and fields that openapi.yaml has |
| glossary, layout, upgrade | 0 | 869 | |
| All users' pages | 27,866 | 20,263 | |

The first pass cut too deep. Going through the old pages again brought back about 500 words of limits that a user can meet, such as the type of a decimal column that a write adds.

The changelog fell from 10,824 words to about 4,300. The upgrade steps of 0.2.0 and 0.3.0 are whole. Their lists of fixes are summarised, and 0.1.0's notes on builds that were never released are gone.

## Versioned buckets

The manual advised against versioning in one place, and relied on it for repair and live backups in two others. It now says to leave versioning off, since a heartbeat alone would make about six million versions of one key under a rule of 30 days. Those who need it get one rule: expire noncurrent versions after a day, and remove expired delete markers. This rests on a review's reading of Amazon's documentation. Nothing was run on a versioned bucket.

## What running the examples showed

- The restore drill was four sentences, and its test used other commands. It is now shell that the test runs as printed. Its first draft lacked `FIRTH_STORE_SECRET`, which the old page did not mention either.
- A drill's node dials the addresses of the real cluster's nodes, which it finds in the copy, and logs a warning. The page now says so.
- The erasure example, which no test had run, took 61 s to its end with a grace period of 5 s on a loaded machine. It now uses `--detach`, as a user with a grace period of an hour would, and its test waits only until the row has left the table: 25 s. `test_erase.py` covers the rest.

Splitting pages moved many anchors, so `test_manual.py` now checks every link in the README, the changelog and `docs/`.
