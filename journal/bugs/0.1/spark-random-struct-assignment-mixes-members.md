# An assignment mixed the members of two random structs

- **Found by:** A model tester.
- **Symptom:** `SET s = CASE WHEN rand() < 0.5 THEN a ELSE b END` stored structs with members of both `a` and `b`, if a member needed a cast. The search for the same mistake found it in maps, in reordered structs, and in `NULLIF` and `BETWEEN` of a nondeterministic value.
- **Cause:** Spark's conversion of an assigned value repeats it for each member. Spark also inlines the operand of `NULLIF` and `BETWEEN` in a conditional branch, and `PrecomputedChange` puts every value into one.
- **Fix:** `SharedEvaluations` binds a repeated nondeterministic value to a lambda parameter. Such a value costs two small arrays and a struct for each row. Deterministic values are unchanged. Equal seeds would not cover user-defined functions.
- **Test:** `NondeterministicAssignmentTest`.
