# storage-head-404-deletes-live-iceberg-file

- **Found by:** Model-made directed tests of 9b1592aa.
- **Symptom:** One plain 404 from a gateway made a full sweep delete a live Iceberg delete file.
- **Cause:** The response to a HEAD has no error code. The GET that confirmed its 404 was sent once for each store, and its result was discarded.
- **Fix:** `S3ObjectRequests.headObject` confirms every 404 with a GET, and repeats the HEAD if that GET finds the object. This covers every caller.
- **Cost:** A HEAD of an absent key takes two requests.
- **Test:** `S3FailureTest.confirmsEvery404OfAHeadRequest`.
