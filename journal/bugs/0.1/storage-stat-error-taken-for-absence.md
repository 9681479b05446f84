# The local store took a failed `stat` for an absent file

- **Found by** a model tester, as a lead, and reproduced by the test below.
- **Symptom.** An I/O error was reported as "The directory is absent or was replaced". The same mistake made a deletion succeed without deleting, and a conditional replacement report another ETag.
- **Cause.** `Files.exists` and `Files.isRegularFile` return false for every error.
- **Fix.** These three checks pass on every error other than absence.
- **Cost.** None.
- **Test.** `AttributeFailureTest`, which causes `ELOOP` instead of `EIO`.
