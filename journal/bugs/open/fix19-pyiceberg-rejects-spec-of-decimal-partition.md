# pyiceberg cannot create a table with the loaded spec

**Still open.** Found by model-made tests of 3be5d50e, which caused it. 0.2.0 passes.

**Symptom.** If only some specs partition by a decimal column, `create_table(schema=table.schema(), partition_spec=table.spec())` fails with "Cannot create partition with a name that exists in schema".

**Cause.** A load by pyiceberg [shows the identity field as `truncate[1]`](../0.2.1/fix14-polars-fails-on-added-decimal-partition.md) and keeps its name. A `truncate` field may not have a column's name.

**Why it is open.** Renaming the field was considered and not tried. pyiceberg's metadata tables, such as `inspect.partitions()`, key their values by that name, so programs that read them would break. The new name would also have to differ from every column and partition field, and the copy would still get the wrong transform.

**Test.** `test_pyiceberg_accepts_the_loaded_spec_for_a_new_table` in `testing/interop/test_pruning.py`, expected to fail. It also checks the remedy, the spec of the metadata file.
