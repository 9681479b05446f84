# A slow clock changed the answer of time travel

**Found by** model-made directed tests of 9b1592aa.

**Symptom.** After one commit from a clock that was 120 s slow, an earlier time selected that commit and all before it.

**Cause.** The newest object that was stamped early enough won, whatever preceded it.

**Fix.** A time is refused if an earlier object is later by both its timestamp and its modification time in the store. Timestamps alone were rejected: one clock
that is a year fast would then stop time travel for a year.

**Cost.** One more GET if the log has a reversal. A slow clock that causes no reversal, as on an idle table, is not detected.

**Test.** `TimeTravelTest.refusesATimeThatSlowClocksHaveMadeAmbiguous`.
