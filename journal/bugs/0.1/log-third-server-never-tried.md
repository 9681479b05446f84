# Clients never tried the only server with storage

**Found by** model-made directed tests of 9b1592aa.

**Symptom.** With two of three servers cut off from storage, a third of the tables could not commit.

**Cause.** Every pass tried the same two servers.

**Fix.** A pass sends its one copy to a server that has not failed in earlier passes. Moving the first attempt as well was tried: it bypassed the retry budget,
and sent a standby 222 requests in a test that allows 21.

**Cost.** In an outage of all storage, the copies reach every standby instead of one. The test that forbade this now limits the copies of each pass.

**Test.** `ServerRouterTest.reachesTheOnlyServerThatHasStorage`.
