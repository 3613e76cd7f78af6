# A switch and its variable cancelled out

Found by the test of the operator's tools. `FIRTH_JSON=true firth scan --json` printed 50 rows of text, and exited 0. A variable is given to picocli as the option's default, and picocli sets a switch to the opposite of its default.

An option that is on the command line now gets no default from the environment. Test: `test_a_flag_and_its_variable_agree`.
