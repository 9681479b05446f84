# A procedure changed a table of another namespace

**Found by** model-made tests of 0b923a3e.

**Symptom.** After `USE lake.staging`, `merge` read `staging.changes` and changed `default.orders`.

**Cause.** The argument `table` went to the warehouse unresolved, while `source` went through the session.

**Fix.** Every procedure's `table` passes [the check of paths](statement-save-ignores-current-namespace.md), once in `SqlProcedure`.

**Cost.** Such calls must write `default.orders`.

**Test.** `CurrentNamespaceTest.refusesUnqualifiedTableOfAProcedure`.
