# One odd write blocked a spool for good

**Found by** the tests of the clients, on 0.4.0, twice: a null among the rows of a Java write, and in Python an integer of over 4,300 digits, whose refusal could not be printed. Nothing behind either was ever sent.

**Cause:** the senders took every exception that was not Firth's own for a link that is down, and tried the same write for ever.

## Fix

An unexpected exception while a write is decoded or converted is the write's own, if it comes a second time just after the table has answered. The write is then set aside like any refused one. In Java a null row is now `invalid`, for plain writers too.

Setting it aside at the first exception would be wrong: converting may look the table up, and so call the program's token function, which may fail once. Mending only the two triggers would leave the next one.

**Cost:** one more request for such a write. A record with a sound checksum that cannot be decoded is set aside too, but `refused()` then fails on its file.

**Tests:** `SpoolRecoveryTest.aWriteThatTheClientCannotConvertIsSetAside`, `test_a_write_that_the_client_cannot_convert_is_set_aside`.
