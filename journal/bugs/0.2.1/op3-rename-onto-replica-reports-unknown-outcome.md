# A rename onto the name of a replica had an unknown outcome

- **Found by** a model-made test of 29ddd95b.
- **Symptom.** `rename` and `create-view` exited with 4 on every attempt.
- **Cause.** The replica's guard failed the read of the name's directory, and that failure counted as undecided.
- **Fix.** It is the refusal of a used name, which is stored for delayed copies like any other. There is no cost.
- **Test.** `PromotedTableTest.refusesARenameOntoTheNameOfAReplica`
