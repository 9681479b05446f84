# Schema evolution erased the struct members that a source lacked

- **Found by:** Model-made directed tests of `9b1592aa`.
- **Symptom:** `MERGE WITH SCHEMA EVOLUTION ... UPDATE SET *` kept absent columns, but set absent struct members to null.
- **Cause:** Spark assigns a star member by member only under an internal setting. Without it, it pads the source's struct with nulls.
- **Fix:** `StructAssignments` completes the source's struct with the target's members, at any depth. A null source struct that lacks members nulls only those that it has. Turning on Spark's setting would also have changed structs with equal members, and refused an untyped null.
- **Test:** `RowChangeTest.keepsTheStructMembersThatTheSourceLacks` and `keepsANullStructIfTheNarrowerSourceStructIsNull`.
