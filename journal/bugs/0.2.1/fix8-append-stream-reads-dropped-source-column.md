# Streams of appends read a dropped column as a later one

**Found by** a model-made test of the fixes to 0.2.0.

**Symptom.** Spark's and Flink's streams of appends, and Flink's read of an earlier version, decoded a dropped decimal as the date column that had taken its name.

**Cause.** They read all files with the head's name mapping. [The feed's fix](core3-feed-reads-dropped-source-column.md) did not cover them.

**Fix.** `StoredNames` finds such files, and these readers refuse them and name the change feed. Their tasks mix the files of many versions, and have one mapping.

**Cost.** One lookup for each migration step or initial snapshot with files without field ids.

**Test.** `refusesAFileWhoseStoredNameNowDenotesAnotherColumn` in Spark's `FollowedTableStreamTest` and Flink's `SourceTest`.
