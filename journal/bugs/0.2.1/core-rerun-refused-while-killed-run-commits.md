# A killed run's batch committed after its rerun had been refused

**Found by** model-made tests of 0b923a3e.

**Symptom.** A job was killed while its batch waited in a paused sequencer. Another sequencer refused the rerun for a missing column. After another writer had inserted the key, the first sequencer committed the batch over that row.

**Cause.** A client fenced only the leases of its own catalog, and nothing in the log told which other lease might cover the batch.

**Fix.** The owner of a change batch's lease now has a label with one of 64 hashes of the writer id. Before a refusal that depends on the table's state, the client closes the other leases with that label, and looks the batch up. This needs no new log rule. A lease for each writer id was rejected because their number has no bound, and one label for all because each refusal would make every stream send again. It costs up to 64 leases for each client and table instead of one, and two reads for each such refusal. Leases of other principals, without `admin`, and of release 0.2.0 are not closed.

**Test.** `BatchRulesTest.keepsTheBatchOfAnotherClientFromCommittingAfterItsRerunWasRefused`.
