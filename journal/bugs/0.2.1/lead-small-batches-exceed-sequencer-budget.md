# Small waiting batches took several times their budget

- **Found by:** A model-made heap measurement of 4,000 one-row batches that waited for a stalled sequencer.
- **Symptom:** A batch took 2.9 KB with 2 columns and 25 KB with 51, and was charged 0.7 and 8.3 KB. The budget is a quarter of the heap, so such batches for three or more tables could fill the heap. That crash was not run.
- **Cause:** The charge was the request plus its values. Each decoded batch also has its own definition, a vector for each column, and futures.
- **Fix:** `SequencerService.estimateHeapBytes` adds 4 KiB, and 32 times the encoded definition.
- **Cost:** A sequencer answers "overloaded" to small batches sooner, and their clients send them again.
- **Without servers:** A queued one-row batch took 2 to 9 KB, and the queue has only batches whose futures are unfinished. The caller bounds those, as for any asynchronous call, and the connectors wait for each batch.
- **Test:** `QueuedBatchTest.chargesAOneRowBatchForItsDecodedColumns`.
