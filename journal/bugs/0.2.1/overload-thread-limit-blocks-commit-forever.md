# A commit never returned after threads could not start

**Found by** model-made tests of 0b923a3e.

**Symptom.** A client could not start threads for 3 s while it committed. The call neither returned nor threw.

**Cause.** The pool threw an `OutOfMemoryError` instead of taking the task that delivers the result, and the deadline had been cancelled.

**Fix.** All pools of `SystemScheduler` queue each task first, and retry a failed thread start from the timer every 100 ms. The timer's own start waits. Running the task in place was rejected, because callbacks may block. A pool without any thread still delivers nothing until one can start.

**Test.** `ThreadLimitTest.runsACallbackOnceThreadsCanStartAgain`.
