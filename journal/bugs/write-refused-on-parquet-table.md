# `firth write` refused good values for a table that was imported from Parquet

**Found by** the check of the imports' fixes: `0.123456789012` for a `float`, and `1` for a boolean, which 0.2.0 took.

**Cause.** Every table made without `--schema` was marked as inferred, though Parquet declares its types.

**Fix.** The mark is set only if a sampled file is text. **Test.** `test_types_that_parquet_declares_are_not_guesses`.
