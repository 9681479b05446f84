# core-revert-starves-beside-upserts

- **Found by:** Model-made tests of 0b923a3e.
- **Symptom:** With 1.5 s for each data request, the revert of rows in 1,500 files failed after 20 rounds beside a stream that upserted other keys of those files.
- **Cause:** Each round read the row ids of every file whose deletion vector had grown, and outlasted its reservation of 10 s.
- **Fix:** A round reads only the changed vectors of such files. The revert takes [a turn](nightly-concurrent-merges-starve.md), and rounds in which it waits for others do not count.
- **Cost:** That turn may delay other row changes for 30 s, and later ones for up to 2 minutes.
- **Test:** `RevertTest.readsOnlyTheVectorOfAFileThatLosesOtherRowsConcurrently`.
