# A server's restart left its sequencer's leases open

**Found by** model-made tests of 0b923a3e.

**Symptom.** After SIGTERM to the only server, pinning leases with a timeout of an hour remained, so `purge` failed.

**Cause.** The server refused requests before it stopped its children, whose releases go to that server.

**Fix.** It stops the worker and the sequencer first, and sends batches in progress to the next server. A sequencer's transactions have a timeout of at most a minute, which also covers a killed one.

**Test.** `ChildProcessTest.servesItsWorkerUntilThatHasExited` and `SequencerTest.pinsVersionsForAtMostAMinuteAfterItIsKilled`.

**Second cause.** On busy cores the pins remained all the same, because the server killed its sequencer 2 s after the signal. It now gives each child 20 s, after which the sequencer counts as hung anyway. Only a hung child delays the drain for that long. The test is `ChildProcessTest.letsASlowSequencerFinishItsShutdown`.
