# A stopping server blocked its sequencer's lease releases

- **Found by:** Model-made tests of the fix for [leaked sequencer pins](worker-server-restart-leaks-sequencer-pins.md), whose commit 4edbf7fc caused it.
- **Symptom:** After SIGTERM to the only server under upserts, the stop took 6 s, and the sequencer's leases pinned a version for a minute.
- **Cause:** `ChildSequencer.close` held its monitor while it waited for the child. Arriving batches blocked every RPC thread on that monitor, so the child's releases got no answer.
- **Fix:** It waits outside the monitor. `WorkerSupervisor.close` also waits inside its monitor, but only the supervisor's own thread takes that, to start a worker, so it blocks no request.
- **Cost:** None.
- **Test:** `ChildProcessTest.refusesBatchesWithoutBlockingWhileItsSequencerExits`.
