# `commitFiles` refused the files of an open durable lease

Found by a model tester.

- **Symptom.** After an operator released an idle append lease, each retry with 5,000 files threw `LeaseClosedException`.
- **Cause.** The list was staged under that lease, whose closure was neither recorded nor told from that of the files' lease.
- **Fix.** After such a refusal, a renewal shows whether the staging lease has closed, and the list is then staged again. After a drop, an inline request finds out whether the batch is a duplicate.
- **Test.** `LeaseOwnershipTest.commitsFilesOfADurableLeaseAfterTheLeaseOfTheirListHasClosed`
