# After a token rotation, another writer could release a lease

Found by model-made directed tests of 9b1592aa.

- **Symptom.** Any writer released a durable lease of direct mode, once its token was replaced.
- **Cause.** Such a lease names only its token's fingerprint, and an unknown fingerprint admitted every writer.
- **Fix.** A server remembers the principals of removed tokens. After a restart it cannot, and then closing the lease needs `admin`, so the holder's own lease ends by expiry. Any writer may then still renew it or commit its files; refusing that would lose a restored job's pending files.
- **Test.** `SecurityTest.keepsADirectLeaseFromAnotherWriterAfterItsTokenIsReplaced`
