# A pause below the lease timeout cost a writer its files

Found by model-made directed tests of 9b1592aa.

- **Symptom.** A writer that was paused for a third of its timeout got `LeaseClosedException`.
- **Cause.** The timeout ran from the last renewal, which could be 81% of a timeout old when the pause began.
- **Fix.** A holder with users keeps that age below half a timeout, and cleanup expires a client's lease after 1.5 timeouts. The margin is in the cleaner, not in the logged timeout, so it also covers the leases of existing savepoints, and the reported timeout stays the configured one. Cost: a dead job's files and pin last 50% longer, and an idle append lease is replaced after 44% of its timeout instead of 75%. Two scenarios that waited 11 minutes for a lease of 10 minutes to expire wait 16.
- **Test.** `LeaseExpiryTest.keepsTheFilesOfAWriterThatIsPausedForLessThanTheTimeout`
