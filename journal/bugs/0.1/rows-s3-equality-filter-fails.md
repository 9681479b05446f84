# rows-s3-equality-filter-fails

- **Found by:** Model-made directed tests of 9b1592aa.
- **Symptom:** On S3, `WHERE tag = 'tag3'` failed with "TProtocolException" on files that DuckDB had written.
- **Cause:** A query downloads only column chunks, but the rewritten footer kept the offsets of Bloom filters, where DuckDB then read zeros.
- **Fix:** The footer of a partial download has no offsets of Bloom filters or page indexes (`ParquetFooter.removeIndexOffsets`).
- **Cost:** None.
- **Test:** `RemoteQueryTest.filtersByEqualityOnFileWithBloomFilters`.
