# Polars panics in `tail` on `/iceberg-v3`

**Still open.** Found by model-made tests of the release candidate; 0b923a3e has it too.

**Symptom.** `scan_iceberg(table).tail(4).collect()` raises `PanicException: unsupported args` in Polars 1.44.2 if files have deletion vectors. Polars 1.38 panics too. No wrong row is returned.

**Cause.** Polars's reader does not support a negative slice over files with deletion vectors.

**Why it stays.** The same rows with position deletes are read correctly, and `/iceberg` serves those. Format 3 forbids new position-delete files, so its export must list vectors.

**Test.** `test_tail_with_deletion_vectors` in `testing/interop/test_reader_defects.py`, expected to fail on `/iceberg-v3`.

It was reported as `client4-polars-tail-panics-on-format-3`.
