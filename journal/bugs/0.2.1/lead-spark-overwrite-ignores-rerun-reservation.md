# An overwrite ignored `rerunReservation`

- **Found by:** Model-made tests and reviews of 0b923a3e.
- **Symptom:** An overwrite or a `REPLACE TABLE` that read its target failed beside a stream, despite the setting.
- **Cause:** Only appends had a second run.
- **Fix:** With the setting, an overwrite of all rows runs again as a merge that deletes every row and inserts its source. A partial overwrite and a replacement with another definition still fail, which the manual now says.
- **Test:** `WriteTest.runsAnOverwriteThatReadsItsTargetAgainIfTheSessionAllowsIt` and `runsNoOverwriteFromCollectedRowsAgain`.
