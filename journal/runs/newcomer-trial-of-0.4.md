# A newcomer's trial of the manual of 0.4

A model made this trial, at bf54355d, in the role of a data engineer who is new to Firth. It read only the README, the changelog, `docs/` and the commands' help, and looked at the code afterwards.
The data was its own: a fleet of lawn mowers. Everything ran once, on one machine, on the stand-in store. The Java client was not tried.

## The tasks

| Task | What was done | Result | Guesses and obstacles |
|---|---|---|---|
| Quick start | Made a table, and wrote over HTTP. Left out the namespace, the ID and the content type, misspelled a type and a key, and reused an ID. | Each mistake got a message that named it | None |
| Connect a robot | Python's spool, with TLS and a token bound to a key. Five runs of two rows: normal, with a bad token, with an untrusted certificate, with the node stopped, and normal. | 10 rows, in order. Another robot's rows were set aside. A revoked token and a missing writer name were explained. | No page showed how to make a certificate, or the operator's own token |
| Run a gateway | 20 batches of 20 keys, sent twice | 400 rows, and then 400 duplicates | None |
| Follow | HTTP, `firth tail`, kcat alone and in a group, and Python | kcat read all 401 rows both ways. Python read the 381 left after a doubling and an erasure. | The page did not name `Firth-Next-Offsets`, or link to Kafka's consumers |
| Nightly import | Folders with spaces and `.DS_Store`; CSV with a byte-order mark, semicolons, decimal commas, `sep=;`, Windows-1252, no rows, and a torn line; `--new-files` and both ways to replace | The right rows. Each stop named the option that settled it. | A later night stopped on `02.01.2027`, although the first night's dates had shown the order |
| Many small files | 1,500 files of gzipped JSON, partitioned into 10 days | 30,000 rows in 62 files | None |
| Lay a table out | A key, `day(at)`, and a doubling | Worked. How much a query skips was not measured. | `at<2027-01-02` is refused without saying what form a time needs |
| Erase | One mower, with a grace period of 5 s | `erased` after 51 s. PyIceberg, Polars and a follower each got 20 rows fewer. The store's bytes were not searched. | None |
| Upgrade | Filled a `firth dev` of 0.3.0 with writes and an import, and opened it with 0.4.0 | All 501 streamed rows were there, old IDs were duplicates, and `--new-files` knew the old import's file | The page did not mention `firth dev` |
| Back up and restore | The page's scripts and drill, on the upgraded store | 501 rows, and an old write was a duplicate | How to stop the nodes of `firth dev` and keep its store |
| PyIceberg and Polars | The page's example, with only the variables that `firth dev` prints | **Polars failed.** See below. | |
| `firth serve` | One node under a prefix, with TLS and tokens; then a wrong bucket, a wrong secret and a path for a store | Worked, and each mistake was named | A missing `--tls-ca`, `http` for `https`, and the store's URL for a node's gave messages that did not help |

The manual now covers everything in the last column.

## The Polars example went to Amazon S3

The example passed `storage_options=table.config`, as it did in 0.3.0. The catalog now leaves a table's `config` empty, so that it does not override a reader's own settings.
Polars therefore had no endpoint and no region, and tried to ask `firth.s3.amazonaws.com` for the region. The trial's script ran it twice, and both requests failed.

The test of the manual passed because it sets `AWS_ENDPOINT_URL` and `AWS_REGION`, which `firth dev` does not print. It still sets them, so it cannot catch this kind of fault.

The example now passes the catalog's `s3.` properties. That was checked by hand, with `AWS_ENDPOINT_URL` pointing to a closed local port. The changelog names the break.

## Not fixed

- `firth scan --where 'mower=m3 and rpm>3'` and `--where 'mower="m3"'` count 0 rows, without an error. By its code, `firth erase` refuses both, and that check belongs in `Conditions`, which both commands use. This is now a known issue.
- The messages in the last row of the table, and `Illegal character in scheme name` for a `--url` without `http://`.
- After the upgrade, `firth status` gave a handoff's cause as "it gave up or was frozen by another heir". The glossary explains neither "frozen" nor "heir".
