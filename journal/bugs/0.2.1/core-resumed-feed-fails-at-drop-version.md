# A resumed feed failed if its range ended at a drop

**Found by** a model-made test of the fixes to 0.2.0.

**Symptom.** A consumer whose `throughVersion` was a drop, or the create entry of its undrop, got `VersionUnavailableException` at every retry.

**Cause.** The feed takes its columns from the snapshot at that version, and a resumed handle had none there.

**Fix.** Such a handle returns the undrop's last version, which has the same rows and columns.

**Cost.** None.

**Test.** `ChangeFeedTest.continuesAcrossUndropUntilThoseVersionsExpire`.
