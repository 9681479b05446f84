# storage-missing-warehouse-accepts-commit

- **Found by:** A model tester, on 9b1592aa.
- **Symptom:** While the volume of a local warehouse was absent, a client created the directory again and acknowledged a commit there.
- **Cause:** `LocalObjectStore` took a missing root for an absent key, and its first write created the root.
- **Fix:** Once a store has found an entry, an absent or empty root fails every lookup, listing and first write. Comparing device and inode numbers
  was rejected, because a remount may change them.
- **Cost:** One directory read for each lookup of an absent key.
- **Test:** `LocalObjectStoreTest.failsWhileTheVolumeOfAStoreThatItHasReadIsAbsent`.
