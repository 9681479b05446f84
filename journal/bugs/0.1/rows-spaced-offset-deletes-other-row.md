# A delete ignored an offset after a space

- **Found by:** A model tester.
- **Symptom:** `seen = '2025-01-01 10:00:00 +0200'` on a `timestamp_ntz` deleted the row of 10:00. `10:00:00 PM` was accepted too.
- **Cause:** DuckDB's cast to `TIMESTAMP` ignores any word after the time. The check compared it with the cast to `TIMESTAMPTZ`, which is null for an unknown zone.
- **Fix:** A string that only the first cast accepts is refused, unless the word is a zero offset.
- **Cost:** None.
- **Test:** `ImplicitCastTest`

The [standard dialect](../../decisions/standard-dialect.md) has since replaced this check, and its tests keep the case.
