# `purge` did not name an Iceberg source's directories outside its root

- **Found by** a model-made test of 29ddd95b.
- **Symptom.** With `write.metadata.path` outside the root, a complete purge named no directory, while the manifests there had a deleted value as a bound.
- **Cause.** A migration recorded only the root.
- **Fix.** Each step records the directories of the source's properties, and `purge` names them as `IMPORTED_FILES`. Other tables may share them, so their objects cannot be listed as the source's, and the purge can still be complete.
- **Still open** for a table that 0.2.0 adopted: no step follows an adoption, so only the directory of a metadata file that `migrate` was given is known.
- **Cost.** The first catch-up of such a source commits one step, even without a change.
- **Test.** `SourceErasureTest.namesADirectoryOfTheSourceOutsideItsRoot`. `namesTheOutsideDirectoryOfASourceThatAnEarlierReleaseAdopted` is the expected failure.
