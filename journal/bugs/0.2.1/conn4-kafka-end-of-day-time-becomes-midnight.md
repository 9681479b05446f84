# conn4-kafka-end-of-day-time-becomes-midnight

- **Found by:** Model-made tests of cb78466b.
- **Symptom:** With `time.precision.mode=connect`, the time 24:00:00 was stored as `00:00:00`.
- **Cause:** Java's `LocalTime` ends before 24:00, so the conversion wrapped around.
- **Fix:** That value becomes the text `24:00:00`.
- **Test:** `RecordTest.distinguishesTheEndOfADayFromItsStart`.
