# A purge left a partition's value in a checksum's path

Model-made tests of 0b923a3e found it.

**Symptom.** `customer=ann/.part-0.parquet.crc` remained after a complete purge.

**Cause.** Checksums and empty objects were ignored, because their content has no values.

**Fix.** Cleanup deletes the checksum of an adopted file with it. The list names such objects in a partition directory without a listed file.

**Test.** `SourceErasureTest.leavesNoKeyWithTheValueOfAnErasedPartition`.
