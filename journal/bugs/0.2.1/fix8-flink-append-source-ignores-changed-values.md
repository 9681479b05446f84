# Flink's source of appends passed a catch-up that changed values

**Found by** a model-made test of the fixes to 0.2.0.

**Symptom.** A catch-up moved a stored name to another column, and the job went on without an error.

**Cause.** The source looked only at the commit's files.

**Fix.** It treats such an alteration as a commit that changes rows.

**Cost.** One lookup for each alteration of a migration.

**Test.** `SourceTest.refusesAFileWhoseStoredNameNowDenotesAnotherColumn`.
