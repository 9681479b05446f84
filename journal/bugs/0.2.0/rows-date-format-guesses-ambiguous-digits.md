# A date format guessed between ambiguous digits

- **Found by:** A model-made review.
- **Symptom:** `--date-format %Y%m%d` accepted `2025111`, which is January 11 or November 1.
- **Cause:** Every field accepted one or two digits.
- **Fix:** A numeric field that is adjacent to another has a fixed width.
- **Test:** `InputFileTest.parsesTimestampFormatOnlyWithoutGuessing`
