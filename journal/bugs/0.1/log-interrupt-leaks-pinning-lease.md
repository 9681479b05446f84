# An interrupt leaked a lease that was renewed for ever

Found by model-made directed tests of 9b1592aa.

- **Symptom.** After an interrupted `beginTransaction()`, no later version expired.
- **Cause.** The opening completed without a caller that could close it.
- **Fix.** Every call that opens a lease closes a result that an interrupt, a cancellation or a timeout of its future has abandoned.
- **Test.** `LeaseOwnershipTest`
