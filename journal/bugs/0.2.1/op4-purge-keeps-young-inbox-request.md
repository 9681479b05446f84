# `purge` kept a late inbox request that was under 10 s old

- **Found by** model-made tests of cb78466b.
- **Symptom.** A delayed request arrived after a purge. A second purge at once was complete, while the slot had a deleted value in a file's bounds.
- **Cause.** Without a new round of erasure, a pass emptied only the slots that were 10 s old.
- **Fix.** A pass with `erasesNow` empties every slot, as a round does.
- **Cost.** Each pass of a purge can delay a direct writer that waits in the inbox.
- **Test.** `ErasureCoverageTest.purgeClearsAnInboxRequestThatHasJustArrived`.
