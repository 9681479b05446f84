# The late copy of a hedged write undid a later change

- **Found by** a model-made review, and reproduced by the test below.
- **Symptom.** A deleted object came back, and a large upload or a conditional replacement was overwritten by older content. Tables never reuse such a key, but Spark checkpoints and users of `getObjectStore` do.
- **Cause.** Only a put waited for the remaining copies, and the copies of a create were not recorded.
- **Fix.** Deletions, large uploads and replacements wait too, also for creates. A copy that the client has given up on can still arrive later, which no client can prevent.
- **Cost.** Such a call can wait until the slowest copy ends.
- **Test.** The three `orders` tests of `HedgingObjectStoreTest` for a deletion, a large upload and a replacement.
