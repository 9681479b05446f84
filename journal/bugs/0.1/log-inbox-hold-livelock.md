# A short hold through the inbox was requested without end

**Found by** model-made directed tests of 9b1592aa.

**Symptom.** A direct transaction with a conflict and a hold of 100 ms learned of the conflict after up to 19 s, or timed out.

**Cause.** After the receipt of its refusal, the writer decided the request again. The hold had expired by then, so it granted itself another, which had to pass the inbox too.

**Fix.** A request gets one hold. After that receipt it is refused with the hold's remaining time, which may be zero, so the transaction counts the hold as lost.

**Cost.** None.

**Test.** `BusyServerTest.reportsTheConflictOfADirectWriterWhoseHoldExpiresBeforeItsReceiptArrives`.
