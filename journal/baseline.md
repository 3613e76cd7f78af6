# The baseline

Later versions are measured against **1242bc7**, "Refuse writes as unavailable while heartbeats do
not land". That change was the last that `failures` needed.

The two passes below were of nearby trees, not of that commit itself. Every later try on the
development machine was starved of CPU by other work, and counted for nothing.

| Workload | Tree | Verdict |
|---|---|---|
| `demo` | The first that ran | Every promise held |
| `fleet-tenth` | 011372d | Every promise held |
| `failures` | ef7cad0 with the change of 1242bc7 | Every promise held |

One run each, on a 32-vCPU AMD EPYC VM of which about 20 cores were busy, at 50-200 ms:

| | `fleet-tenth` | `failures` |
|---|---|---|
| MB/s | 149.7 | 149.9 |
| Node cores | 3.78 | 4.70 |
| MB/s per core | 39.6 | 31.9 |
| Ack, s: p50 / p99 / max | 0.21 / 0.79 / 1.52 | 0.20 / 2.61 / 11.97 |
| Ack to visible, s: p50 / p99 / max | 1.39 / 3.28 / 4.26 | 1.45 / 3.58 / 6.52 |
| Store puts/s | 601 | 700 |
| Store gets/s | 3,933 | 1,591 |

At 011372d every merge of manifests failed and was tried again, so its gets are inflated.
`two-tables` and `small-events` have not been timed on the baseline.
