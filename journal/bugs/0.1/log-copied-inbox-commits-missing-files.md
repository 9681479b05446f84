# A copy of a live table committed the requests of its original

- **Found by** a model-made test of copies of a live warehouse.
- **Symptom.** `verify` accepted a copy. Its first competing writers then committed six files that only the original had.
- **Cause.** The inbox is copied after `data/`, so its slots can name later files. A committer took any slot with a recent `base_sequence`. Checking the request's table name, as first suspected, would miss a copy with the same name.
- **Fix.** A committer skips a slot unless its base object is newer than the head at which it opened the table, and has the checksum that the slot names. Slots of 9b1592aa name none, so only the first condition applies to them.
- **Cost.** A writer whose slot is older than the committing process stores it again.
- **Test.** `LiveCopyTest.commitsNoRequestOfACopiedInbox`, and the seeded bugs `inbox-of-copied-table` and `inbox-of-other-history`
