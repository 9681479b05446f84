# A revoked token commits while no server is reachable

Found by model-made directed tests of 9b1592aa.

- **Symptom.** A running client committed directly after its token was revoked and its server was killed.
- **Cause.** The fallback applies the rights that a server last reported.
- **Attempts.** No change in the client can prevent it: its storage credentials allow the write, and a client without a server list needs no token. An expiry of the reported rights would only end the fallback in long outages. The documented role without write access to `log/` enforces a revocation.
- **Fix.** By default, a client with a token only renews its leases without a server, so that a long job survives the outage. Its reads and commits wait.
- **Test.** `SecurityTest.commitsNothingWithARevokedTokenWhileNoServerRuns` and `renewsTheLeaseOfAClientWithATokenWhileNoServerRuns`. `enforcesARevocationThroughAStorageRoleThatCannotWriteTheLog` passes, on a store that refuses that role's writes.
