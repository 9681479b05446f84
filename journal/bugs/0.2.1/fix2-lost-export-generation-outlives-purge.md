# One export generation of lost commits outlived a purge

**Found by** a model-made test of the fixes to 0.2.0.

**Symptom.** After the accepted loss of log objects, a complete purge left a deleted value in the bounds of an export's manifest.

**Cause.** 1ff33fe5 kept the generation after the current one, which may be in progress.

**Fix.** The sweep withdraws and deletes it if its objects precede the current one's record; see [the first fix](operator-accepted-log-loss-outlives-purge.md).

**Cost.** A wrong clock can cause one more export.

**Test.** `LostCommitTest.erasesTheExportGenerationAfterTheCurrentOne`.
