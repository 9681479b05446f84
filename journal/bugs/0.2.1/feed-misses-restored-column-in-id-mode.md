# The feed missed a restored Delta column that no run had seen

- **Found by** a model-made test of [the fix of restored columns](feed-delete-shows-value-of-restored-column.md).
- **Symptom.** A Delta table with mapping mode `id` dropped a column before any run saw it, and later restored it. The rows got their values back, and the feed of that catch-up was empty.
- **Cause.** The feed recognizes a restored Delta column by its recorded name, and the inspection recorded only the names of files that are read by name.
- **Fix.** It records the stored names of every Delta file.
- **Cost.** The definition has a name for each dropped column that a file stores, as in mode `name`.
- **Test.** `CatchUpFeedTest.showsARestoredColumnThatNoRunHasSeenIfFilesHaveFieldIds`.
