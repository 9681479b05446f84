# storage-recreated-warehouse-accepts-commit

- **Found by:** A model tester who tried to break the first version of a related fix.
- **Symptom:** While a local warehouse's volume was absent, `tablelog doctor` created the root again, and a running writer then committed there.
- **Cause:** The first fix of `storage-missing-warehouse-accepts-commit` only required the root to have an entry.
- **Fix:** `RootIdentity` compares the root's inode number with each write and lookup. Another number is accepted only if
  the file that the store last found still exists.
- **Cost:** Two file status calls for each write, lookup and listed file. A process that has never seen the volume cannot detect its absence.
- **Test:** `LocalObjectStoreTest.failsWhileTheVolumeOfAStoreThatItHasReadIsAbsent`.
