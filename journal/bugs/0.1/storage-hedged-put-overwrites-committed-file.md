# storage-hedged-put-overwrites-committed-file

- **Found by:** A model tester, on 9b1592aa.
- **Symptom:** A Java program that reused its array after each `putObject` committed files with the bytes of later files. Of two successive puts of
  one key, the first sometimes remained.
- **Cause:** A hedged call completes with its first copy, while others still read the caller's array and overwrite the key.
- **Fix:** `HedgingObjectStore` copies the array of every write, and a put waits for the remaining copies of earlier puts of its key. The log's own
  store does not wait, because an older hint or inbox slot is safe, and a lost request would delay commits. Completing a put only with its last copy
  would remove the benefit of hedging from every append.
- **Cost:** One copy in memory for each write. A request that the store applies after its timeout can still overwrite a later put, so each path should
  be written once.
- **Test:** `HedgingObjectStoreTest.keepsTheBytesOfALateCopyWhenTheCallerReusesItsArray` and `ordersAPutAfterTheLateCopiesOfAnEarlierPutOfItsKey`.
