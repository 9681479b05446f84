# storage-disk-read-error-counts-as-absent

- **Found by:** Model-made directed tests of 9b1592aa.
- **Symptom:** After one bit flipped in a table file of a storage node, a log object gave 404, and two appends both committed version 2.
- **Cause:** RocksDB's `multiGetAsList` returns null for every failed read, and `DiskStore` took null for an absent key or an empty body.
- **Fix:** `DiskStore` uses single gets, which throw, under one snapshot for a header and its body. A batch read confirms each null with a single get.
  The node then gives no vote for that key, and logs the error.
- **Cost:** A lookup of an absent key in a batch is done twice, and a single get of an absent key is slower than a multi-get. Not measured separately.
- **Test:** `DiskStoreTest`.
