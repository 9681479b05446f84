# A server's restart left its sequencer's leases open

**Found by** model-made tests of 0b923a3e.

**Symptom.** After SIGTERM to the only server, pinning leases with a timeout of an hour remained, so `purge` failed.

**Cause.** The server refused requests before it stopped its children, whose releases go to that server.

**Fix.** It stops the worker and the sequencer first, which delays the drain by up to 7 s, and sends batches in progress to the next server. A sequencer's transactions have a timeout of at most a minute, which also covers a killed one.

**Test.** `ChildProcessTest.servesItsWorkerUntilThatHasExited` and `SequencerTest.pinsVersionsForAtMostAMinuteAfterItIsKilled`.

**Still open.** The script passed after the fix, but left ten pins in its one run at bfda4453, beside eight other scripts on 16 cores. That was not examined, and has no expected-failure test.
