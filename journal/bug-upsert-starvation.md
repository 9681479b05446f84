# upsert-starvation

- **Found by:** The model-made promise check. Commit 4b63855a then lowered its load, and is reverted.
- **Symptom:** On saturated cores, beside other sequencers, statements and appends, a server's sequencer committed nothing for 29 s or more. With five clients on four cores, one with a timeout of 5 s had no upsert in 3 minutes.
- **Cause:** Its holds were shorter than its rounds, its turns lost their position, and each change of a property or of the partitioning cost it a round. A member whose client has timed out costs a round too.
- **Fix:** [Holds of three rounds](bug-overload-upserts-starve-beside-appends.md) and [ordered turns](bug-nightly-concurrent-merges-starve.md). A slow group beside constant writers escalates at its first refusal, and commits beside those alterations.
- **Still slow:** A group needs two or three rounds, and a batch also waits for the previous group. A client whose request timeout is below that commits few upserts, and its abandoned batches cost the others a round.
  On heavily saturated cores, over half of the check's upserts, whose timeouts are 5 and 20 s, still ended as unknown. A run of seed 45 on three busy cores failed before its first fault, because the client with 5 s had no upsert in 3 minutes. So this bug is open.
- **Failed attempt:** We delayed the sequencers' data requests by 0.25 to 0.7 s, so that the check would tell the old code from the new on any machine. At 0.25 and 0.5 s both committed, so that mode was dropped.
- **Cost:** As for those two fixes.
- **Test:** `ContendedUpsertTest`, `SequencerTest.commitsInOneRoundBesideChangesOfPropertiesAndPartitioning`, and the check's rule `NO_STARVATION`, which has so far fired only in `KeyedHistoryCheckerTest`.
