# `AT TIME ZONE` misread a zone

- **Found by:** A model tester.
- **Symptom:** `AT TIME ZONE 'UTC+05:30'` lost the 30 minutes, and a delete removed another row.
- **Cause:** Only the zones of cast strings were checked.
- **Fix:** A literal zone follows the same rule, for a time in January. `CET` therefore still includes its daylight time here.
- **Cost:** `CST` and `IST` are refused as ambiguous.
- **Test:** `ImplicitCastTest.refusesMisreadZoneArgument`

The [standard dialect](../../decisions/standard-dialect.md) has since replaced this check, and its tests keep the case.
