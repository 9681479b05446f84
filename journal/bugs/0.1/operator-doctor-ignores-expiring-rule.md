# operator-doctor-ignores-expiring-rule

- **Found by:** Model-made directed tests of 9b1592aa.
- **Symptom:** `doctor` exited with 0 for a bucket with an expiring rule, if it could not read the versioning state.
- **Cause:** Both requests were one operation, whose failure was a warning.
- **Fix:** They are separate checks.
- **Cost:** None.
- **Test:** `BucketChecksTest`.
