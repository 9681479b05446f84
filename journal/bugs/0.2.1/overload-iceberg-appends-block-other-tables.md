# Delayed Iceberg appends blocked other tables

Model-made tests of 0b923a3e found it.

**Symptom.** While a reservation delayed 128 appends, no other one was answered.

**Cause.** Each waited on one of the 128 threads that all tables share.

**Fix.** The wait for the committer occupies no thread, and one table gets at most 64. A request still continues after its client has gone.

**Test.** `IcebergAppendLoadTest.commitsBesideAppendsThatWaitForAReservation` and `TableExecutorsTest`.
