# A migration accepted a stored value that differed from the partition

Model-made tests of 0b923a3e found it.

**Symptom.** pyiceberg returned the stored value, and other readers that of the partition.

**Cause.** The inspection skipped partition columns.

**Fix.** A stored partition column must have the table's type and the partition's value.

**Test.** `UntrustedSourceTest.refusesAStoredValueOutsideThePartition`.
