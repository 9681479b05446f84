# A server plan ignored a filter on a partition transform

**Found by** model-made tests of 0b923a3e.

**Symptom.** Spark counted 30 rows instead of 10 for `system.days(seen) = DATE '2026-01-02'`.

**Cause.** `FilterConverter` turned such a term into true, and Spark takes a filter that selects whole partitions for applied.

**Fix.** `PartitionFilters` evaluates Iceberg's inclusive projection of the whole filter on each planned file, as a plan from manifests does. A literal that does not bind to its partition column gets 406. Answering 406 for every transform was rejected, because queries with a transform that is not the partitioning were right.

**Cost.** One evaluation for each planned file. The index still prunes no file by such a term.

**Test.** `IcebergProtocolTest.plansExactlyThePartitionsOfATransformFilter`.
