# pyiceberg returns '' from a migrated null partition

Open. A model-made test of c2494b1d suggested it. Release 0.2.0 also accepts such files.

**Symptom.** For a Delta file that stores `''` in a null partition, pyiceberg returns `''`, and Delta and Tablelog return null.

**Cause.** pyiceberg prefers a stored column to the partition's value.

**Tried.** Refusing the file blocked ordinary Delta tables. pyiceberg 0.11.1 takes a partition's value only for a field id that the file lacks, so the export could only hide the column by mapping its name to another id. That fails for a file with field ids, and would expose all other files of the table to pyiceberg's defects with imported partitions.
A migration writes no data files, so `migrate` warns, and `compact --all` rewrites the file after the adoption.

**Test.** `test_migrated_null_partition_that_stores_an_empty_string` in `test_reader_defects.py` is an expected failure.
