# A replica identity on an index deleted another row

Found by model-made tests of 0b923a3e.

- **Symptom.** Deleting id 1 in PostgreSQL deleted id 0 in the table.
- **Cause.** Debezium fills the key with 0 in both `before` and the record's key if the identity lacks it.
- **Fix.** A delete whose key has such a value, and whose image has real values, must match the stored row. Its tombstone is ignored.
- **Cost.** A delete of an absent row with such a key needs `tablelog.replica-identity`.
- **Test.** `IncompleteEventTest.refusesADeleteWhoseKeyIsOutsideTheReplicaIdentity`, `deletesTheKeyZero`.
