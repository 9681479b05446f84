# An upgrade ignored a server of the previous release

**Found by** model-made directed tests of 9b1592aa.

**Symptom.** The upgrade succeeded, and the table then had no failover.

**Cause.** Only the server that answered one read was checked.

**Fix.** The upgrade asks every server in the client's list.

**Cost.** It fails while one of them is unreachable.

**Test.** `FormatUpgradeTest`.
