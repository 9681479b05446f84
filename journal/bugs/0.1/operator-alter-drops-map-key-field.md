# Dropping a field of a map's key made a table unreadable

Model-made directed tests of 9b1592aa found it.

**Symptom.** After `--drop-column m.key.b`, reads failed with "Map keys must be unique".

**Cause.** Keys that differed only in the dropped field became equal.

**Fix.** `SchemaEditor`, through which every interface alters a schema, refuses the change. Stored definitions are not checked, so they still load.

**Test.** `TableDefinitionTest.refusesToDropFieldInsideMapKey`.
