# The status page and the alerts ignored slow upserts

- **Symptom:** An upsert took 3.2 s, and the status page showed 70 ms.
- **Cause:** Both measured only the commit of the sequencer's group.
- **Fix:** Each table also has the latency of its last 512 batches, and `TablelogSlowBatches` fires above 2.5 s.
- **Test:** `SequencingTest`.
