# `purge` failed beside the replica of a table with its name

- **Found by** a model-made test of the fixes to 29ddd95b.
- **Symptom.** After a promotion, every purge reported that it could not read the directory of an unpromoted replica.
- **Cause.** The search of 02e1f4e0 took each numbered directory without an entry for an expired table.
- **Fix.** It skips a directory with the guard of a replica. There is no cost.
- **Test.** `ErasureCoverageTest.purgeSkipsTheReplicaOfATableWithItsName`
