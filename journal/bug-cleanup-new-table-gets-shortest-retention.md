# cleanup-new-table-gets-shortest-retention

- **Found by:** A model tester.
- **Symptom:** With members at `--retention 30d` and `1s`, new tables lost their history within seconds.
- **Cause:** A server stored its retention only in the tables that existed at its start, and then in its daily pass.
- **Fix:** It lists the tables five times in each cleanup interval. A retention below a fifth of that interval, by default one minute, can still act
  first.
- **Cost:** A server with `--retention` lists the warehouse once a minute.
- **Test:** `ServerRetentionTest.storesItsRetentionInATableThatIsCreatedLater`
