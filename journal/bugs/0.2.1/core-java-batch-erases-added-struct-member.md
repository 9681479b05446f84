# A Java batch erased a struct member that was added after it was built

**Found by** model-made tests of 0b923a3e.

**Symptom.** The batch set `profile.email`, which another job had filled, to null.

**Cause.** The same as in [Spark's stream](admitted-upsert-erases-added-struct-member.md).

**Fix.** The same fix covers it.

**Test.** `FieldMatchingTest.keepsStructMembersThatWereAddedAfterTheBatchWasBuilt`.
