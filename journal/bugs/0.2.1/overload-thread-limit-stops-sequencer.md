# A table's sequencer stopped after threads could not start

**Found by** model-made tests of 0b923a3e.

**Symptom.** After a few seconds at the limit on processes, every upsert of the busy tables timed out, while the sequencer answered pings.

**Cause.** An `OutOfMemoryError` from starting a thread ended the worker, and `hasWorker` stayed true. The key index and `AppendCombiner` lost tasks in the same way.

**Fix.** The steps of a group, and the loads of the index, run on the calling thread if no other can start. After any other failure, the worker fails its batches and lets the next one start another. The combiner fails its group, whose writers then write their own files. A first version still failed with a real limit: the new probe of the store used `orTimeout`, whose thread could not start, and reported an outage for ever.

**Test.** `ThreadLimitTest.runsAStepOnTheCallingThread` tests the executor. The worker's recovery was run only with a real limit on processes, outside the suite.
