# A server with the key of another certificate reported ready

Found by model-made directed tests of 9b1592aa.

- **Symptom.** Every handshake failed, and no message named the key.
- **Cause.** The two files were parsed, but never compared.
- **Fix.** At the start, the certificate must verify a signature by the key.
- **Test.** `SecurityTest.refusesToStartWithTheKeyOfAnotherCertificate`
