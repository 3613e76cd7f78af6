# `firth scan --where` gave wrong rows

Found by the tests of the clients and of the engines. `speed=0` missed -0.0. `speed>1` gave a NaN or not by what else was in its file. UUIDs from `8000...` on sorted first, and `f=Infinity` found nothing in a `float`.
Iceberg's evaluator has Java's order of doubles and UUIDs, and skips files by bounds that leave NaN out.

`Conditions` now compares these types itself, in Spark's order, and gives Iceberg only "is not null". Cost: such a condition skips no file.
`robot==a` and `robot<>a` were comparisons with `=a` and `>a`. A value that starts like an operator now needs quotes.
Tests: `test_conditions` and `test_wrong_arguments_exit_with_2` in `test_scan_answers.py`.
