# A server never started its sequencer after threads could not start

**Found by** model-made tests of 0b923a3e.

**Symptom.** A server could not start threads when its first upsert arrived. All later upserts timed out.

**Cause.** `ChildSequencer` stored the future of a start whose task had no thread, or had died of an `Error`.

**Fix.** Its two threads start with the server, and any failure of a start clears the future.

**Test.** `ChildProcessTest.startsAnotherSequencerAfterAnError`.
