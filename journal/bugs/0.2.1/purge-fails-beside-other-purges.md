# A purge reported a damaged part beside other purges

- **Found by:** Model-made tests of the fixes to 0b923a3e, once.
- **Symptom:** With five concurrent purges, a retention of zero and slow reads, 6 of 130 failed with "Part ... is damaged: it is absent" or "version=N is not available".
- **Cause:** A purge searches and plans at the head without a pin. Another purge expired that version, and deleted its checkpoint.
- **Fix:** Each step starts again at the new head, up to eight times. A pin would make purges wait for each other. The search also avoids a damaged checkpoint, as other reads do.
- **Cost:** Real damage is reported after eight attempts.
- **Test:** `ErasureCoverageTest.completesAPurgeWhoseVersionAnotherPassExpires`
