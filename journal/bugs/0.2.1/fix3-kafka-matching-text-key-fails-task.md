# The Kafka sink refused a matching key in text or bytes

**Found by** a model-made test of the fixes to 0.2.0.

**Symptom.** With several partitions, the keys `Struct{id=1}` and the bytes `1` failed the task, although the table's key was `id`.

**Cause.** The check that add9a0f3 added parsed only JSON, and compared other bytes by their identity.

**Fix.** It reads the members' names of a formatted struct, and compares bytes as text.

**Cost.** None.

**Test.** `RecordKeyTest`.
