# pyiceberg returns '' from a migrated null partition

Open. A model-made test of c2494b1d suggested it. Release 0.2.0 also accepts such files.

**Symptom.** For a Delta file that stores `''` in a null partition, pyiceberg returns `''`, and Delta and Tablelog return null.

**Cause.** pyiceberg prefers a stored column to the partition's value.

**Tried.** Refusing the file blocked ordinary Delta tables. A migration writes no data files, so `migrate` warns, and `compact --all` rewrites the file after the adoption.

**Test.** `test_migrated_null_partition_that_stores_an_empty_string` in `test_reader_defects.py` is an expected failure.
