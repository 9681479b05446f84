# An Iceberg append with misspelled batch properties had no batch id

**Found by** a model-made review, and reproduced with pyiceberg and Iceberg's Java client.

**Symptom.** An append with `tablelog.writer_id` and `tablelog.batch-number` succeeded without a batch id, so a rerun would add its rows again.

**Cause.** The catalog ignored every snapshot property that it did not know.

**Fix.** It refuses an unknown property with the prefix `tablelog.`, in any letter case. The write-only table gives clients no such property to copy, so only a program's own setting is refused.

**Cost.** A program that sets its own property with that prefix must rename it. A misspelled prefix is still ignored; `require-batch-id=true` refuses that append.

**Tests.** `IcebergAppendTest.refusesUnknownSnapshotPropertiesOnlyWithTheTablelogPrefix` and `test_python_clients_only_append`.
