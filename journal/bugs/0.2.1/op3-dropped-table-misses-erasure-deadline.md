# A dropped table missed a short erasure deadline

- **Found by** a model-made test of 29ddd95b.
- **Symptom.** With `erasure-deadline=200s`, a dropped table's log and baseline still had its values after that time.
- **Cause.** The definition expires with the last version, after which the default schedule applied, with 12 hours between rounds.
- **Fix.** Once the drop has expired, a round is always due, so the pass that expires it also erases it. If that pass fails, the deadline's gauge still uses the default schedule.
- **Cost.** The redaction of such a table is no longer spread over time.
- **Test.** `ErasureCoverageTest.erasesADroppedTableWithAShortDeadlineSoonAfterAnEarlierRound`
