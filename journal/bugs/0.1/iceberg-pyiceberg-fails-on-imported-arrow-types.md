# pyiceberg fails on some imported Arrow types

- **Found by:** A model tester.
- **Symptom:** **Open.** A scan fails on an imported pyarrow file with a time zone other than UTC, a fixed-length binary, a duration or JSON. Spark and `tablelog query` are right.
- **Cause:** pyiceberg 0.11 converts the file's own Arrow schema, and rejects those types.
- **Fix:** None was built. The export cannot change an imported file, and refusing the import would break the valid use of other readers. `compact --all` avoids it.
- **Test:** `test_imported_fixed_length_binary` in `testing/interop/test_reader_defects.py`, expected to fail.
