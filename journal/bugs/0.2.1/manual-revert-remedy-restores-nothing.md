# The remedy for a refused revert restored nothing

**Found by** model-made tests of 0b923a3e.

**Symptom.** An upsert of the feed's former rows was ignored as late.

**Cause.** The error and the guide omitted the sequence column.

**Fix.** Both say to raise the sequence values above those of the bad commit. The refusal itself is intended.

**Cost.** None.

**Test.** `RevertTest.refusesCommitsThatChangedMarkers` checks the message.
