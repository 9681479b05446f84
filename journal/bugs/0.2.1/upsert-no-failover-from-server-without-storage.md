# Upserts did not leave a server that had lost the store

**Found by** model-made tests of 0b923a3e.

**Symptom.** The first of two servers lost its connection to the store. Appends failed over, but every upsert timed out.

**Cause.** A sequencer was judged only by pings, which need no storage.

**Fix.** Once a batch has waited for a second, `StorageWatchdog` probes the store. After 5 s without an answer or a commit, the sequencer answers "undecided" and refuses new batches until a probe succeeds. A limit on a batch's duration was rejected, because it would move the load of a sequencer that is only busy. The cost is at most one GET a second while batches are slow. A sequencer's failure to write a temporary file now causes a failover too.

**Test.** `BatchRulesTest.failsOverFromASequencerThatCannotReachTheStore`.
