# A stream could not restart after its sink had gained a struct member

- **Found by:** Model-made tests of 888fd929.
- **Symptom:** `CANNOT_FIND_DATA` in unchanged streams, appends and upserts.
- **Cause:** Spark fills absent columns of a write by name, but not absent members.
- **Fix:** `AbsentMembers` fills them at any depth. An upsert builds its batch for the definition without them, so the rule for members that are added later keeps their values.
- **Test:** `SchemaEvolutionTest.fillsAbsentMembersWithNullAtAnyDepth` and `keepsTheStoredMembersThatAnUpsertLacks`.
