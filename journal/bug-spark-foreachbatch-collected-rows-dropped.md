# foreachBatch dropped collected rows as a duplicate

**Found by** a model-made review.

**Symptom.** A function collected its rows, and wrote them in the outer session on another thread, with the epoch plus 100 as the batch number. After the
checkpoint was deleted, new rows were dropped.

**Cause.** Nothing ties such a write to its micro-batch, so it had no source id.

**Fix.** While any function runs, such a write gets a hash of the lists that it reads as its source id. Other rows are a retry only if a running micro-batch was
planned before the original commit. Refusing every duplicate was rejected, because batch jobs of the same application are rerun too.

**Cost.** The driver hashes the list. The rerun of a batch job with another list is refused if both runs were beside a function. Values that a function puts into
the text of a condition, or passes through files, are not compared.

**Test.** `ForeachBatchTest.identifiesCollectedRowsWhoseBatchNumberIsNotTheEpoch`.
