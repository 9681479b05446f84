# A dropped predecessor blocked erasure without a report

Found by model-made directed tests of 9b1592aa.

- **Symptom.** `purge` promised one minute instead of a year.
- **Cause.** The backlog ignored that versions expire in order.
- **Fix.** It has the delay `DROPPED_TABLE`, with the true time, and `purge` exits with 1. The header has one retention horizon, so the successor still cannot expire first.
- **Test.** `ErasureTest.reportsADroppedTableWithALongerRetention`
