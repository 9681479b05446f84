# Among server retentions of up to 7 days, the shortest won

- **Found by** a model-made review, and reproduced by the test below.
- **Symptom.** A server with `--retention 1h` expired the versions that one with `3d` had kept.
- **Cause.** Only values above 7 days were stored, and 9b1592aa takes a lower one in `retention_<n>` for damage.
- **Fix.** Such values go into a second series, `retention_short_<n>`, with the same barrier. Only servers with such a value read it.
- **Cost.** Lowering the servers' option does not shorten the retention of existing tables; the table property does.
- **Test.** `RetentionTest.keepsTheLongestOfServerRetentionsBelowTheDefault`
