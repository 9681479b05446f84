# A token without access to the catalog bypassed the servers

**Found by:** Model-made tests of 0b923a3e.

**Symptom:** With the storage role of a direct writer, a read-only token deleted rows and an unknown token appended.

**Cause:** A denied read of the list of servers counted as an empty list.

**Fix:** The denial fails the request like any other failed read. Such a client needs the right to read `catalog.log/`, or declared servers. The test that expected a direct commit now expects the failure.

**Test:** `MembershipTest.requiresDeclaredServersWithATokenButWithoutTheRightToReadTheList`.
