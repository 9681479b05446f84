# Debezium's ISO dates and timestamps were refused

Found by model-made tests of 0b923a3e.

- **Symptom.** With `time.precision.mode=isostring`, every date was invalid.
- **Cause.** `IsoDate` and `IsoTimestamp` end in `Z`, and were not decoded.
- **Fix.** Both are decoded, and have column types.
- **Cost.** None.
- **Test.** `RecordTest.addsColumnsForIsoTimesAndForValuesThatOnlyAStringHolds`.
