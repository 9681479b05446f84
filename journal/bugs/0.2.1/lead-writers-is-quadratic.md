# `writers` read a group's entry once for each member

- **Found by** model-made tests of 0b923a3e.
- **Symptom.** With 20,000 writer ids in a few versions, it took over 90 s through a server.
- **Cause.** Each writer's timestamp came from its own read of the whole entry.
- **Fix.** It reads each version once. There is no cost.
- **Test.** `BatchGroupTest.readsTheEntryOfAGroupOnceForAllItsWriters`
