# A migration accepted rows outside their partition

Model-made tests of 0b923a3e found it.

**Symptom.** A writer had computed days in its local zone. A filter missed a row, and a delete of another day removed it.

**Cause.** Transformed partitions were compared only with the lower bound, and only before 1970.

**Fix.** `ValueChecks` compares each partition value with the footer, and with the rows if that does not decide. Cost: the source column of a bucket is read.

**Test.** `UntrustedSourceTest.refusesRowsOutsideATransformedPartition`.
