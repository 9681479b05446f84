# A Java stream erased an added struct member in its second batch

- **Found by:** Model-made tests of cb78466b.
- **Symptom:** A stream built each batch from `table.getDefinition()`. Once its handle knew an added member, its upserts set that member to null.
- **Cause:** `ChangeBatchBuilder` took an omitted member for a null. [The earlier fix](core-java-batch-erases-added-struct-member.md) covered only members that the builder's definition lacked.
- **Fix:** The builder refuses the row, as `upsertRows` and the command line do. Keeping the stored value was rejected: `Map.of` takes no null, so a program may omit a member in order to clear it, and the two rows look alike.
- **Cost:** Such a program must give a null. A stream that builds from the newest definition stops at an added member.
- **Test:** `FieldMatchingTest.refusesAStructThatOmitsAMemberOfTheBuildersDefinition`.
