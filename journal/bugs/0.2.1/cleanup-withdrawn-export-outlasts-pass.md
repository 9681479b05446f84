# A cleanup pass left the export that it had withdrawn

**Found by** the long simulation with groups, with seed 5004073 at commit 29ddd95b.

**Symptom.** After a full sweep, the manifests of a withdrawn export remained until the next pass.

**Cause.** The [sweep of lost commits](fix2-lost-export-generation-outlives-purge.md) withdraws an export after the pass has swept the exports, and deleted only the next generation.

**Fix.** It sweeps the exports again after a withdrawal.

**Cost.** Two listings for each such withdrawal.

**Test.** `LostCommitTest.deletesTheExportThatItWithdrawsInTheSamePass`, and the seed.
