# An append or import committed after its column was dropped

A model-made review of 9b1592aa suspected it, and the test below showed it.

**Symptom.** A job whose column was dropped while it ran succeeded, and no version had its values.

**Cause.** `AppendJob` and `ImportJob` did not check the definition after their slow step.

**Fix.** Both commit only while no field that they wrote is dropped or replaced, and otherwise restart. An added, widened or renamed field causes no restart.

**Test.** `ConcurrentSchemaChangeTest` compares nine writes and eleven schema changes, at each phase, with a serial execution.
