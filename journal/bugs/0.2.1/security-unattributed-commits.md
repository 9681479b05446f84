# Commits and leases without a confirmed principal

- **Found by** model-made tests of 0b923a3e.
- **Symptom.** Any writer could renew a durable lease whose token no server knew, and commit its files. `history` named the server for a forwarded Iceberg append. The worker of a server without a token commits without a principal.
- **Cause.** An unknown fingerprint admitted every writer, so that a job could commit its files after a rotation. A peer records the server that sent the request.
- **Fix.** Such a lease needs `admin`. Since servers store principals, the job has another remedy: its former token, listed once under its principal and without rights. The members of an Iceberg append have the client's principal, and `history` shows theirs. The worker is unchanged: it has no identity to record, uses the server's storage role like any client without a token, and the server warns of it.
- **Cost.** A job whose token was replaced before any server of this release had read it is refused until that token is listed.
- **Test.** `SecurityTest.readsTheStoredPrincipalsBeforeItTakesAFingerprintForUnknown`
