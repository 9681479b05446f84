# conn3-kafka-key-outside-identity-keeps-old-row

- **Found by:** Model-made tests of 29ddd95b.
- **Symptom:** An update of a table key that the record's key had, but the replica identity lacked, left the old row beside the new one.
- **Cause:** The sink took the record's key for the replica identity.
- **Fix:** An update from PostgreSQL without an old image fails the task if the table lacks its key, unless `tablelog.replica-identity=default` is declared. A repeated event and one after a gap of a compacted topic are exempt, so the fault can pass there.
- **Cost:** Without the declaration, a commit with such updates takes a lookup. A sink whose topic lacks a snapshot looks alike, and needs the declaration.
- **Test:** `IncompleteEventTest.refusesAnUpdateOfAnAbsentKeyUntilTheIdentityIsDeclared` and `insertsAnUpdateWhoseCreateCompactionHasRemoved`.
