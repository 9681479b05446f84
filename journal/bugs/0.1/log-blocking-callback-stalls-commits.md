# Blocking callbacks of the change feed stalled commits

**Found by** model-made directed tests of 9b1592aa.

**Symptom.** While one callback for each processor blocked, no long file list could be staged.

**Cause.** Those futures completed on the fixed pool that decodes parts.

**Fix.** A client's own storage calls, and calls that waited for a slow read, complete on the callback pools.

**Cost.** One thread switch for each such call.

**Test.** `CallbackThreadTest`.
