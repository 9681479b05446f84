# Aborted Kafka transactions reached the table

Found by model-made tests of 0b923a3e.

- **Symptom.** A producer aborted and sent its records again, and the table had both copies.
- **Cause.** Connect's consumers default to `read_uncommitted`, and a sink cannot read the worker's setting.
- **Fix.** The connector refuses to start without a declared isolation level.
- **Cost.** Every existing connector needs the setting.
- **Test.** `RecordTest.requiresADeclaredIsolationLevel`, `ConnectWorkerTest`.
