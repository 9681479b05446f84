# Text input refused the years that `query` prints with a sign

- **Found by:** Model-made tests of 0b923a3e.
- **Symptom:** `lookup`, and any CSV or JSON input, refused `-0001-01-01` and `+10000-01-01`, although a table can hold them.
- **Cause:** `IsoTimeScanner` read exactly four digits.
- **Fix:** It also reads a sign and four to six digits, up to 290,000, which every date and timestamp type holds. A `date` beyond that has no text form for input.
- **Test:** `UpsertCommandTest.readsTheSignedYearThatAQueryPrints`.
