# A running server missed a principal that another had stored

- **Found by** a model tester.
- **Symptom.** A server that never loaded a token let any writer renew a lease with its fingerprint.
- **Cause.** It decided from its last read of `token.principals`. A first fix read the object every 2 s, which left that window, and a longer one while reads failed.
- **Fix.** A commit that meets an unknown fingerprint is not decided. The server reads the object, and submits the commit again. After a transient failure of that read, the client retries.
- **Cost.** One GET every 2 s for each server with tokens, and one for each request under a lease with an unknown fingerprint.
- **Test.** `SecurityTest.readsTheStoredPrincipalsBeforeItTakesAFingerprintForUnknown`, `StoredPrincipalsTest`
