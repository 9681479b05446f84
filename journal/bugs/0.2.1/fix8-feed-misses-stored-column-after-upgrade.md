# After an upgrade, the feed missed a new column's stored values

**Found by** a model-made test of the fixes to 0.2.0.

**Symptom.** 0.2.0 had migrated files with a column that the schema lacked. A catch-up added that column, and the feed was empty.

**Cause.** 0.2.0 did not record such stored names, so the definitions showed no change of the mapping.

**Fix.** The first catch-up after an upgrade deletes and inserts all rows if it adds a column to a table with files without field ids. The feed of 0.2.0's own steps stays as it was.

**Cost.** Those rows appear although the column may be new to the files.

**Test.** `CatchUpFeedTest.showsAStoredColumnThatTheFirstRunAfterAnUpgradeAdds`.
