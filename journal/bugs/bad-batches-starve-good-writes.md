# Bad batches starved good writes

Found by the test of the fixes for changing tables. At 20 bad Arrow batches a second, 360 of 600 good writes on the same stream failed.

Each misfit waited for its own read of the table's head, in case the table had just changed, and the stream read nothing meanwhile. That passed about 8 a second.

Now a read serves every batch that had begun to arrive before the read began: its sender can know of no later change. `Inbox` counts the bytes.

That left [a batch that fits an earlier schema](dropped-column-starved-good-writes.md).

Test: `test_a_backlog_of_bad_batches_holds_up_no_good_write`. Without the fix its good write gave up after 30 s.
