# After a token rotation, another writer could use a lease

- **Found by** model-made directed tests of 9b1592aa.
- **Symptom.** Any writer released or renewed a durable lease of direct mode, or committed its files, once its token was replaced.
- **Cause.** Such a lease names only its token's fingerprint, and an unknown fingerprint admitted every writer.
- **Fix.** Servers merge the principals of their tokens into `token.principals` in the warehouse. A request about an unknown fingerprint is retried until the server has read that object. A fingerprint that no server of this release has seen has no principal: only `admin` [may use its lease](../0.2.1/security-unattributed-commits.md). An earlier fix kept the principals only in memory.
- **Cost.** One object of about 30 bytes for each token ever configured; a read every 2 s and a write at each change.
- **Test.** `SecurityTest.keepsADirectLeaseFromAnotherWriterAfterItsTokenIsReplaced`
