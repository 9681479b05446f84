# After `ADD JAR`, a script with different `WITH` options was refused

**Found by** a model tester.

**Symptom.** A `BEGIN ... END` script failed at its first `INSERT` if another one had other options.

**Cause.** The check for options that Spark drops compared a write with every `INSERT` of its SQL text, which is the whole script.

**Fix.** It then compared the write with the statement that contained its plan's source positions. The check was deleted when the catalog became [read-only after `ADD JAR`](../../decisions/spark-session-rules.md).

**Test.** `RerunTest.appliesTheOptionsOfEachScriptStatement` and `AddJarTest`.
