# `firth write` held a pipe's rows back, and hid its failures

The test of the clients piped ten lines a second, and none was written in 30 s. The sample from which the format is judged ended only at a lull of 200 ms or at a megabyte.
It also dropped the table under an open pipe, and the command went on without a word, since failures were thrown by the flush at the end of the input.

A thread now reads the pipe, so that the command can wait with a time limit. `available()` could not do that, as gzip's is always 1. The sample ends a second after the first line.
Writes are looked at before each send and five times a second while the pipe is dry, and the first failure ends the command. A JSON row that does not fit makes it look the table up again.

A slow pipe's format is judged from fewer rows than before.

Test: `test_a_busy_pipe_is_sent_on_follows_its_table_and_ends_with_it`.
