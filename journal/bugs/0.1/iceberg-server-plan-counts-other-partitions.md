# A count planned on the server included other partitions

Found by a model tester.

- **Symptom.** With `scan-planning-mode=server`, Spark's `count(*)` under `day < X` or `region <> 'eu'` counted excluded partitions.
- **Cause.** Plans widened strict comparisons and ignored negations. Spark takes a partition filter for fully applied, and counts from the planned files.
- **Fix.** These terms are converted exactly, except on floating-point columns, which cannot be partition columns. A negation keeps nulls, as in Iceberg.
- **Test.** `IcebergCatalogTest.plansExactlyTheMatchingPartitionsOnTheServer` compares with planning from manifests, for each partition type.
