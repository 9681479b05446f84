# storage-path-style-variable-overridden

- **Found by:** Model-made directed tests of 9b1592aa.
- **Symptom:** With `fs.s3a.endpoint`, `TABLELOG_S3_PATH_STYLE=true` was ignored.
- **Cause:** The path style was always overwritten together with the endpoint.
- **Fix:** The bucket's setting wins, then the variable. The global setting applies only to an endpoint from S3A, because Hadoop always supplies a
  default for it.
- **Cost:** None.
- **Test:** `S3aSettingsTest.selectsThePathStyleByItsOwnPriority`.
