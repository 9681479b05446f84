# An undrop held all files in memory several times

- **Found by** a model-made review of 0b923a3e.
- **Symptom.** A direct undrop of 5 million files with statistics for 8 columns ran out of a heap of 4 GB, and succeeded with 7 GB.
- **Cause.** The client kept the whole scan, an index by path and the staged parts, beside the committer's copy.
- **Fix.** It stages the pages as they arrive, and buffers about 16 MiB. The same undrop then succeeded with 2 GB, in 24 s, and still failed with 1 GB, because the committer verifies the whole list of any commit. Each figure is from one run on a local disk.
- **Cost.** None measured.
- **Test.** `TableUndropTest.stagesEachPageBeforeItReadsTheNext`
