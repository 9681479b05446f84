# catalog-promote-with-table-right-leaves-no-name

- **Found by:** Model-made tests of 0b923a3e.
- **Symptom:** With `admin` on `sales.*`, `promote` fenced the source, and then could not record the name.
- **Cause:** Its last step was a catalog change that needs `admin` on all tables.
- **Fix:** It checks `admin` on the name before anything else, creates the namespace only if that is missing, and [writes the entry itself](backup-swapped-tables-cannot-be-promoted.md).
- **Cost:** See there.
- **Test:** `PromotionRightsTest.promotesWithTheAdminRightOnTheNamespace`.
