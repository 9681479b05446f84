# Polars panics in `tail` on `/iceberg-v3`

**Still open.** Found by model-made tests of the release candidate; 0b923a3e has it too.

**Symptom.** `scan_iceberg(table).tail(4).collect()` raises `PanicException: unsupported args` in Polars 1.38 if files have deletion vectors. No wrong row is returned.

**Cause.** Polars falls back to pyiceberg's reader, which does not support a negative slice. Polars 1.44.2 also did so while the export's entries for vectors had no path bounds.
With them, it returns the right tails for one and for two vectors, and panics only with `reader_override="pyiceberg"`, in either format.

**Why it stays.** The same rows with position deletes are read correctly, and `/iceberg` serves those. Format 3 forbids new position-delete files, so its export must list vectors.

**Test.** `test_tail_with_deletion_vectors` in `testing/interop/test_reader_defects.py`, expected to fail with Polars 1.38 on `/iceberg-v3`.

It was reported as `client4-polars-tail-panics-on-format-3`.
