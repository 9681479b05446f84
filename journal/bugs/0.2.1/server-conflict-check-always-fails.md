# Every conflict check through a server failed

**Found by** model-made tests of 0b923a3e.

**Symptom.** `Transaction.checkConflicts` threw a `ClassCastException`, so a `foreachBatch` stream that joins and merges into one table could never commit.

**Cause.** `RequestGate` recognized a commit by its message type, which a conflict check shares.

**Fix.** It tests the type of the request.

**Cost.** None.

**Test.** `TableServerTest.checksTheConflictsOfATransaction`.
