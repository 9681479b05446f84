# Import adds the deleted rows of renamed Delta and pyiceberg files

**Still open, and no fix is possible.** Found by model-made directed tests of 9b1592aa.

- **Symptom.** Data files that were copied out of such a table and renamed are imported with their deleted rows.
- **Cause.** Only the table's metadata, which was left behind, records the deletions.
- **Proof.** [The comparison](../../../experiments/reader-defects/compare_plain_tables.py) deletes a row from a table of Delta 4.4.1, and from one of pyiceberg 0.11.1. Delta's data file equals, byte for byte, the file that Spark's Parquet writer makes of the same rows.
  pyiceberg's equals that of `pyarrow.parquet.write_table` with field ids and Zstandard. After a rename, import has the same input in both cases, so any refusal would also refuse a plain file.
- **Test.** `ImportTest.refusesRenamedCopyOfDeltaFile`, expected to fail.
