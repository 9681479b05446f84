# A time lost `PM` before `UTC`

- **Found by:** A model tester.
- **Symptom:** `seen::TIME = '10:00:00 PM UTC'` deleted the row of 10:00.
- **Cause:** Any time that ended with `UTC` was exempt, and `TIME_NS` was not checked.
- **Fix:** `UTC` must follow the digits, and both types are checked.
- **Cost:** None.
- **Test:** `ImplicitCastTest.refusesTimeLiteralWhoseSuffixWouldBeDropped`

The [standard dialect](../../decisions/standard-dialect.md) has since replaced this check, and its tests keep the case.
