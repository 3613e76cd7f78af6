# A frame that was filled again changed earlier writes

The test of the clients filled one pandas frame in a loop, and got 20 acknowledgements and 20 rows of the last value. pyarrow shares a frame's numeric buffers, and the batch was encoded later on another thread.
Reading the code showed the same for a generator that yields one dict again and again. A list given as an iterator was used up by the first conversion, and stored empty after a look at the schema.

`write` now serializes the batch before it returns, and copies dicts as it reads them. That costs one more copy of each write. A warning in the manual was the alternative, and would have left the default unsafe.
The copy's size includes dictionaries. Before, 75 MB of unused categories passed the client's limit, the node cut the stream, and the client blamed good writes that were in the table (the second test of the clients).

Tests: `test_python_values.py`: `test_a_write_has_its_own_copy`, `test_an_iterator_outlasts_a_look_at_the_schema`, `test_a_dictionary_counts_toward_a_writes_size`.
