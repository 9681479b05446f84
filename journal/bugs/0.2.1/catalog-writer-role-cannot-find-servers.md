# The manual's role for writers could not find the servers

**Found by:** Model-made tests of 0b923a3e.

**Symptom:** Each write failed with a denied PUT, which invited the operator to grant the right that bypasses the token.

**Cause:** The role lacked `catalog.log/*`, and the denial counted as an empty list of servers.

**Fix:** The client roles have that prefix, and the error names it.

**Test:** `MembershipTest.requiresDeclaredServersWithATokenButWithoutTheRightToReadTheList`.
