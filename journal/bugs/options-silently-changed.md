# Commands acted on other values than they were given

Found by the test of the operator's tools. `FIRTH_WHERE='k=a$$b'` gave the rows of `a$b`, since picocli expands `$$` and `${...}` in defaults. That is now off for all options, secrets among them. Test: `test_variables_are_taken_as_they_are`.

`table create --key k --set firth.buckets=64` made 4 buckets, as the option's default overwrote the property. `import` and `alter` let the option win silently. `StreamProperties` now joins the two for all three, and refuses a contradiction. Test: `test_a_property_that_has_an_option_too`.
