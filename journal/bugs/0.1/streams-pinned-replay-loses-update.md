# A replay overwrote an update from its downtime

- **Found by:** A model tester.
- **Symptom:** A function had two merges into a table that its stream joins. After a crash between them, the second overwrote an `UPDATE` that had run before the restart. No release had it.
- **Cause:** The replay [read the version before its own commit](streams-foreachbatch-replay-reads-own-commit.md), without validation.
- **Fix:** A remaining write to that table is refused if other work has changed its rows since. Validating the read instead would fail every restart.
- **Test:** `ReplayReadTest.refusesToOverwriteAnUpdateOfAnotherJobFromTheOriginalVersion`.
