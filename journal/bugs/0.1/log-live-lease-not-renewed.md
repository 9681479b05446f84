# A running writer's lease expired

Found by model-made directed tests of 9b1592aa.

- **Symptom.** A long append lost its file while other appends of its handle committed files of another lease. Also found as `cleanup-running-writer-lease-expires`.
- **Cause.** The client counted every commit as a renewal, and every `LeaseClosedException` as the closure of its own lease.
- **Fix.** A commit counts only if it adds a file of its own allocator. After a refusal, the lease takes no new users, but is renewed for its current ones and then released. Cost: one refused release if it really was closed.
- **Test.** `LeaseExpiryTest.renewsTheSharedLeaseWhileAppendsCommitFilesOfAnother`
