# Slow listings failed the commits of new tables

**Found by** a model tester.

**Symptom.** With slow listings, no table without a hint could be opened, and such loads delayed a server's other tables.

**Cause.** [The fix for log gaps](known-k02-commit-into-log-gap.md) listed whenever the hint was absent, which is normal below 16 log objects.

**Fix.** It lists only if the log has 16 objects, or if one of five sampled keys shows that it had. It waits for the listing for at most 5 s.

**Cost.** Five more GETs to open a new table. A gap stays undetected if the hint is lost and the listing is slow, or if all five keys are lost too.

**Test.** `LogGapTest.opensATableWithoutAHintWhileListingsHang`.
