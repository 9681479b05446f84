# flaky-promise-check-waits-for-reused-process-id

- **Found by:** A model-made run of the promise check on a busy machine.
- **Symptom:** The run hung in `ChildProcess.close` after all of its clients had finished.
- **Cause:** `Process.onExit` waits by process id. The child had exited, and an unrelated process had its id.
- **Fix:** `close` waits only for a child that is alive. There is no test, because one cannot choose a process id.
