# A short outage failed a purge

Found by model-made directed tests of 9b1592aa.

- **Symptom.** An outage of 8 s ended a purge with `--timeout 30s`.
- **Cause.** Direct storage requests are retried for 5 s, and nothing repeated a pass.
- **Fix.** A catalog repeats a pass or a read of the backlog until the request timeout has passed since the first failure. A purge repeats its rewrite after such a read.
- **Test.** `ErasureTest.continuesAfterAnOutageBelowTheRequestTimeout`
