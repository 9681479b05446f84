# `add-columns` omitted a `numeric` column

Found by model-made tests of 0b923a3e.

- **Symptom.** After PostgreSQL got a `numeric` without a precision, every record was invalid.
- **Cause.** No column type was chosen for `VariableScaleDecimal` or Connect's `Time`, which was only logged.
- **Fix.** Those, and `NanoTimestamp`, whose values a `timestamp_ntz` cannot all hold, become string columns.
- **Cost.** A new `NanoTimestamp` field is a string unless its column is added by hand.
- **Test.** `RecordTest.addsColumnsForIsoTimesAndForValuesThatOnlyAStringHolds`.
