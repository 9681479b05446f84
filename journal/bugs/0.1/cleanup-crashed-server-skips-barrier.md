# A server that crashed after raising the retention did not repeat its barrier

- **Found by** a model-made review, and reproduced by the test below.
- **Symptom.** A paused pass expired a version after the restarted server had reported its longer retention as stored. A storage error at the start also left the retention unstored.
- **Cause.** The barrier followed only an increase that the same process had made. The start made one attempt.
- **Fix.** A marker object records each barrier, and whoever chooses a retention repeats a barrier that has none. A starting server retries each table until it succeeds.
- **Cost.** One HEAD for each pass with a chosen retention.
- **Test.** `RetentionTest.repeatsTheBarrierOfAServerThatCrashedAfterRaisingTheRetention` and `ServerRetentionTest.storesItsRetentionAfterAStorageFailureAtItsStart`
