# A large invalid record missed the dead-letter queue

Found by model-made tests of 0b923a3e.

- **Symptom.** A record of 1.5 MB was skipped, but was not in the queue.
- **Cause.** Connect discards the result of a write that has already ended, which includes the producer's refusal.
- **Fix.** Only a pending write counts. The sink reports the record again if there is none, and fails the task after eight attempts.
- **Cost.** A very fast acknowledgement repeats a dead letter.
- **Test.** `RecordTest.failsIfTheDeadLetterQueueRefusesARecordAtOnce`, `ConnectWorkerTest`.
