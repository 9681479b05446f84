# The feed missed a stored Delta column that was declared again

- **Found by** a model-made test of the fixes to 0.2.0.
- **Symptom.** A Delta table without column mapping lost a column by a restore, and added it again. The files that stayed stored it, so the table had its values, and the feed had nulls.
- **Cause.** The step that dropped the column kept no record of its name, so the next one took it for a new name.
- **Fix.** Such a step inspects the files that stay, which records the names that they store.
  Recording every dropped name needs no inspection, but would delete and insert all rows whenever a name returns after an overwrite.
- **Cost.** That inspection, also with `--inspect-sample`.
- **Test.** `CatchUpFeedTest.showsAStoredColumnThatTheSourceDeclaresASecondTime`.
