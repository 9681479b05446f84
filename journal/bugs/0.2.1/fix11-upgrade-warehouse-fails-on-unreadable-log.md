# One unreadable log failed `upgrade-warehouse`

- **Found by:** Model-made tests of 70da980d, which had caused it.
- **Symptom:** A damaged, missing or denied old log object of any renamed table failed the whole command.
- **Cause:** [The search for former names](op4-upgrade-warehouse-forgets-swapped-table.md) reads the store directly, and skipped only a server's form of that failure.
- **Fix:** It skips such a table with a warning.
- **Cost:** That table's former names get no corrected bound.
- **Test:** `ReturningNameTest.restoresTheBoundsBesideADamagedLog`.
