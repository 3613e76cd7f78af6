# A begun write was finished under a spec that no flush can write

Found by the test of the fixes for changing tables. The write and all later rows were acknowledged and stayed invisible.

The catalog checks a spec when it becomes current. A begun write that misfits the current spec is finished under another, and any would do, even one that had never been current. `Compiled.otherSpecs` now leaves out those that the catalog would refuse.
Refusing such specs when they are added would not do: tables may have them already.

One run saw a 500 for the commit of a later spec, which was not traced. Test: `test_no_write_is_finished_under_an_unwritable_spec`.
