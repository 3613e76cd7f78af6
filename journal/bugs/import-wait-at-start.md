# An import that started in an outage gave up after 30 s

**Found by** comparing the client with the manual, which promises that the command waits out two minutes.

**Cause:** the Java client had a second, shorter limit for unattended calls while no node had ever answered.

**Fix.** That limit is gone, so `giveUpAfter` holds from the first call. Other calls still fail at once, and so does a wrong certificate.

**Cost:** with a wrong address, imports, followers and commands that ask the catalog for the store take two minutes to fail. They warn at the first try.

**Test:** `ApiTest.anImportWaitsAtItsStartAsLongAsLater`, whose node starts after 36 s.
