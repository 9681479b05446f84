# An interrupted job kept its leases

- **Found by** a model tester.
- **Symptom.** A job was cancelled with `Thread.interrupt`, and its pinning lease stayed open after `close()`.
- **Cause.** The interrupt flag ended the wait for the release at once, and the catalog then closed its store.
- **Fix.** The wait clears the flag, and restores it afterwards. A new interrupt still ends it.
- **Cost.** Without storage, each `close()` of an interrupted thread takes up to 5 s, like any other.
- **Test.** `LeaseOwnershipTest.waitsForAReleaseOnAnInterruptedThread`.
