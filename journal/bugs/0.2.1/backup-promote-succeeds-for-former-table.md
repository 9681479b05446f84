# backup-promote-succeeds-for-former-table

- **Found by:** Model-made tests of 0b923a3e.
- **Symptom:** After another table was renamed to `orders`, `backup orders --continuous` followed the dropped one, and `promote orders` promoted it.
- **Cause:** Both resolved the name once.
- **Fix:** `backup` fails after a copy, and `promote` before its fence, if the name belongs to another directory. `promote` also says when its table is dropped.
- **Cost:** One lookup of the name for each copy, while the table lacks that name.
- **Test:** `BackupTest.refusesToFollowOrPromoteANameThatHasPassedToAnotherTable`.
