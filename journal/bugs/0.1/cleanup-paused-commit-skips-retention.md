# A writer's pause was subtracted from the retention

Found by model-made directed tests of 9b1592aa.

- **Symptom.** On a local directory, a version expired seconds after it was superseded.
- **Cause.** A file's modification time was that of its last write, not of its link.
- **Fix.** A created file is linked with a placeholder time, which stands for its change time and is then replaced by it. Always using the change time was rejected, because a backup with hard links would keep all versions from expiring. Cost: three more system calls for each create.
- **Test.** `InterruptedWritesTest.datesACreatedFileFromItsPublication` and `datesAFileWhoseWriterStoppedAfterTheLink`
