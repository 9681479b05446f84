# An update discarded an unknown struct member

Model-made directed tests of 9b1592aa found it.

**Symptom.** `profile = {'segmnt': ...}` succeeded, and set `profile.segment` to null.

**Cause.** DuckDB's cast between structs drops the members that the target lacks.

**Fix.** `AssignmentCasts` compares the expression's type with the column's at every depth, and refuses an unknown member. A VARIANT has no static members, so it must be cast to JSON, whose cast is strict. Scalars are still rounded as by a cast.

**Test.** `StructMemberTest.refusesAssignmentWithUnknownMember`.

The [standard dialect](../../decisions/standard-dialect.md) has since replaced this check, and its tests keep the case.
