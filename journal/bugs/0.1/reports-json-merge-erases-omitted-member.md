# A merge erased the struct members that its source omitted

Model-made directed tests of 9b1592aa found it.

**Symptom.** A JSON line without `profile.segment` set that member to null. Parquet, CSV and Java sources did the same.

**Cause.** Only top-level names were tracked, and a struct was replaced as a whole.

**Fix.** `MemberUsage` records the members of every kind of input, and they follow the rule for columns. A matched row keeps a member that no source row has, and a merge that would erase a member that only some rows have is refused. Refusing every such input broke a Java program whose inserted rows omit null members. Such a merge also reads the target's struct. Java maps must hold an explicit null to erase a member.

**Test.** `StructMemberTest.refusesMergeInWhichOnlySomeRowsOmitMember` and `keepsMemberThatMergeSourceLacks`.
