# storage-missing-warehouse-accepts-commit

- **Found by:** A model tester, on 9b1592aa.
- **Symptom:** While the volume of a local warehouse was absent, a client created the directory again and acknowledged a commit there.
- **Cause:** `LocalObjectStore` took a missing root for an absent key, and its first write created the root.
- **Fix:** Once a store has found an object, an absent or replaced root fails its lookups, listings and writes. The first attempt only required a root
  that is not empty; see `storage-recreated-warehouse-accepts-commit`.
- **Cost:** See that entry.
- **Test:** `LocalObjectStoreTest.failsWhileTheVolumeOfAStoreThatItHasReadIsAbsent`.
