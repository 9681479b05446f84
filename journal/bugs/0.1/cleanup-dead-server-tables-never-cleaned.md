# No server cleaned a dead server's idle tables

Found by model-made directed tests of 9b1592aa.

- **Symptom.** A deleted row was still stored after 32 days.
- **Cause.** Only a table's top-ranked member made the daily pass.
- **Fix.** Every member makes it, one hour later for each rank, and catches up on hours that it has missed. Pinging the higher ranks was rejected, because a member can answer and still not clean. Cost: one pass for each table, server and day.
- **Test.** `CleanupSchedulerTest.cleansTheTablesOfAServerThatDoesNot`
