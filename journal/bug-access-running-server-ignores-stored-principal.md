# A running server missed a principal that another had stored

- **Found by** a model tester.
- **Symptom.** A server that never loaded a token let any writer renew a lease with its fingerprint.
- **Cause.** It read `token.principals` only when its own tokens changed.
- **Fix.** It reads the object whenever it reads the token file.
- **Cost.** One GET every 2 s for each server with tokens.
- **Test.** `StoredPrincipalsTest`
