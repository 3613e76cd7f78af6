# Every `--help` showed placeholders

Found by the tests of the files and of the deleters. The help had `${DEFAULT-VALUE}` for each default, and a placeholder for `-h`.

**Cause.** Interpolation had been turned off, so that a `$` in a `FIRTH_` variable is kept. The help needs it.

**Fix.** It is off while the arguments are parsed, and on afterwards. This costs nothing.

**Tests.** `HelpTest`, which fails without the fix. `test_variables_are_taken_as_they_are` guards the `$`.
