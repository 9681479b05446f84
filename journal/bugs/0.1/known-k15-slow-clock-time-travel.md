# A slow clock changed the answer of time travel

**Found by** model-made directed tests of 9b1592aa.

**Symptom.** After one commit from a clock that was 120 s slow, an earlier time selected that commit and all before it.

**Cause.** The newest object that was stamped early enough won, whatever preceded it.

**Fix.** A time is refused if an earlier object is later by both its timestamp and its modification time in the store. Timestamps alone were rejected: one clock
that is a year fast would then stop time travel for a year.

**Cost.** One more GET if the log has a reversal.

**On an idle table** a slow clock causes no reversal, so 6a28fa52 still returned too recent a version. A time is now also refused if the store received the selected object after it, and over a minute after
its timestamp. That alone would stop time travel on every copied table, so it applies only if the first log object had arrived by that time. It costs one GET.

**Test.** `TimeTravelTest.refusesATimeThatSlowClocksHaveMadeAmbiguous` and `refusesATimeBeforeTheStoreReceivedACommitOfAnIdleTable`.
