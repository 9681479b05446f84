# log-listing-of-21s-fails-opening

- **Found by:** A model tester of commit 45446815, which was never released.
- **Symptom:** A new process could not open an undamaged table while listings took 21 s.
- **Cause:** That commit made opening wait for a listing, to fix [log-gap-after-old-hint](../open/log-gap-after-old-hint.md).
- **Fix:** The commit is undone, because a slow listing is an ordinary fault, and the gap also needs 24 lost log objects and an old hint.
- **Cost:** That gap can still be missed while listings are slow.
- **Test:** `LogGapTest.opensATableWithoutAHintWhileListingsHang`, which that commit had removed.
