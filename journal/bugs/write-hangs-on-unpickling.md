# A Python write hung after a change of its table

Found by the test of the fixes for changing tables. A write with a `tzinfo` that pickles but does not unpickle never ended, nor did `close`.

The pipeline had taken the write from its queue when converting it again raised an error that it did not expect. Now the write stays queued until it is converted, so any error ends it. Dicts that do not survive pickling are kept as objects, so this write succeeds.

Cost: one unpickling for each write of dicts, not measured. Test: `test_any_value_can_be_converted_again`.
