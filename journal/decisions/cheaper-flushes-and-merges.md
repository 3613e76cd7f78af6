# Cheaper flushes, and fewer merges

A flush of up to 16 columns stays unmerged from 5.5 MiB on. Just over that size, a query for one key of 1,000 read at most 2.7% of a table's bytes (`python -m measure.one_key events 3.75 60`).
