# Schema evolution ignored an aliased source column

- **Found by:** Model-made directed tests of `9b1592aa`.
- **Symptom:** `mergeInto` with `col("s.profile").alias("profile")` failed on a new struct member.
- **Cause:** `EvolveSchemas` recognized only a bare column reference.
- **Fix:** It unwraps aliases.
- **Test:** `RowChangeTest.addsTheStructMembersOfAnAliasedSourceColumn`.
