# The replay of an undone epoch succeeded without rows

A model-made review of 0b923a3e found it.

**Symptom.** After a restore to before a stream's last epoch, Iceberg's sink replayed it and continued.

**Cause.** The duplicate's `undone` flag was dropped.

**Fix.** The replay is refused, as by Tablelog's sink.

**Test.** `IcebergAppendRetryTest.refusesTheReplayOfAnUndoneEpoch`.
