# A denied cleanup raised the stored retention

Found by model-made directed tests of 9b1592aa.

- **Symptom.** `cleanup --retention 3650d` with a `read` token failed, but had stored 10 years.
- **Cause.** A pass writes to the store directly, and only its commits were checked.
- **Fix.** `AsyncCatalog` checks the rights that the server reports with the head before it starts a pass or a checkpoint. The fallback reports the last known rights in the same way. A dry run still needs only `read`. Cost: one read before a requested checkpoint.
- **Test.** `SecurityTest.deniesCleanupAndCheckpointsBeforeTheyChangeTheStore`
