# Long partition values kept a purge from rewriting files

- **Found by:** A model-made review of 0b923a3e.
- **Symptom:** With 100 partitions whose values have 30 KB, every compaction and purge failed, because its declaration exceeded the 2 MiB of a log record.
- **Cause:** A batch was bounded by its partitions' number, and not by their size.
- **Fix:** Batches and scans name at most 512 KiB of partition values.
- **Cost:** More commits, if the values have over 500 bytes.
- **Test:** `ErasureCoverageTest.purgesPartitionsWhoseValuesTogetherExceedALogRecord`
