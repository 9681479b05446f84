# A rewound Iceberg stream lost micro-batches

Model-made tests of 0b923a3e found it.

**Symptom.** After a forced promotion, a checkpoint without offsets restarted at epoch 0. Every epoch up to the last committed one was acknowledged without its rows.

**Cause.** Any committed epoch counted as a replay.

**Fix.** Only the query's last epoch is a replay, and an earlier one is refused. Epoch 0 from before a promotion must also have its original row count. So an old copy of a checkpoint now fails, as with Tablelog's sink; `testing/interop/test_appends.py` expected its success, and now expects the refusal and the same rows. Accepting earlier epochs with equal row counts was rejected, because a source with a constant rate has them for new input too.

**Test.** `IcebergAppendRetryTest.refusesAnEpochBeforeTheLastOne` and `refusesAnotherFirstEpochAfterAPromotion`.
