# A query failed on a time with an offset below an hour

- **Found by:** Model-made tests of 459bcf83, which had caused it.
- **Symptom:** `SELECT TIMETZ '01:02:03+00:30'` failed with a parse error.
- **Cause:** The parser matched `+00` as its text for a zero offset, and left the rest.
- **Fix:** That text is now `Z`, and `+00` is parsed as a number.
- **Cost:** None.
- **Test:** `QueryTest.returnsTimesWithAnOffsetBelowAnHour`.
