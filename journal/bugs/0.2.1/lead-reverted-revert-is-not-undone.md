# The rerun of a reverted revert reported no undoing

- **Found by** model-made tests of 0b923a3e, by reading.
- **Symptom.** After the revert of a revert, a rerun of the first was a duplicate with `undone=false`, although the bad rows were live again.
- **Cause.** Only restores counted.
- **Fix.** A duplicate also looks up the revert of its own version, and so on.
- **Cost.** One lookup for each revert of that chain.
- **Test.** `RevertTest.reportsARevertThatWasRevertedAsUndone`
