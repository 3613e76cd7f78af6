# The clients repeated a drop without a key

**Found by** reading every call that the clients repeat, after the test of the operator's tools had shown a repeated create being told that its own table exists.

**Cause.** A drop sent no `commitId`. The manual says that such a repeat gets 404 once the table's files have gone, though it made the drop. That was not reproduced.

**Fix.** Both clients send a key with a drop, as with a create and a rename. Their other calls name what they change, or only read.

**Tests:** `ApiTest.eachChangeOfTheCatalogHasAKeyThatItsRepeatKeeps` and `test_a_create_and_a_drop_whose_answers_were_lost_succeed`.
