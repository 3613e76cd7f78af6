# Spools that are hours offline, changes of keys, and other senders

All ran on real nodes, on a crowded machine.

## Spools

This is the long form of `tests/test_spool_faults.py`, at a7b715db. After each kill, the spool's files are torn, cut, brought back or otherwise harmed.

The hours were simulated. Once in 100 kills, and at the end, a program wrote 10,800 times without a network: three hours of one write a second. The wall clocks of the programs, the nodes and the store then jumped three hours together, by a preloaded library. Files kept their times, and so looked that much older. No single process ran for hours.

| Client | Harm | Kills | Confirmed | There once, in order | Set aside, as meant | Destroyed by the test, and there at most once |
|---|---|---|---|---|---|---|
| Python | All kinds | 301 | 109,126 | 28,045 | 294 | 80,787 |
| Java | All kinds | 301 | 109,133 | 39,193 | 412 | 69,528 |
| Java | Only what a power cut does | 301 | 109,104 | 107,983 | 1,121 | 0 |
| Python | The same | 101 | 44,224 | 43,770 | 454 | 0 |
| Python | The same | 102 | 42,783 | 42,343 | 440 | 0 |

The first two runs excused most writes, as the test also deletes whole backlogs. The others were added so that every write is owed.

**One more Python run of 301 kills failed,** and the fault was the preloaded library's. After a write was given up, the sender never tried again. This build of Python gives `sem_timedwait` a deadline by the wall clock, which the kernel then took to be 12 hours away. A queue's wait of 0.1 s showed it, and a new process emptied the same spool. The library now corrects such deadlines. The first Python run had that fault too, so its pauses between attempts were not tested after the first jump.

## Keys

`tests/test_key_change.py` sends a write again after a 503, which could hide a refusal, and has no Java writer. `python -m measure.key_change DIR 6` has twelve HTTP writers that never retry, a Python stream and a Java one, on three nodes with TLS. It replaced the key and revoked a token six times.

All 6,364 HTTP writes got 200, and none of Python's 12,995 or Java's 58,652 failed. The table had exactly their 624,088 rows. Each revocation was in force on every node within 3.0 to 5.3 s, with the command's own start.

## Other senders

syslog-ng delivered 5,000 of 5,000 lines without IDs, in order. A Node.js program sent 5,000 gzipped protobuf messages, with each write twice. Each was in the table once, in order.
