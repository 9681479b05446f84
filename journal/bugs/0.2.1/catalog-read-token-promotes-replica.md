# catalog-read-token-promotes-replica

- **Found by:** Model-made tests of 0b923a3e.
- **Symptom:** A token that may only read promoted a replica, and ran `repair`.
- **Cause:** Both write to the store directly, and asked no server first.
- **Fix:** Both check `admin` on the table's name first. For a table that cannot be opened, the catalog supplies the name.
- **Cost:** One request.
- **Test:** `PromotionRightsTest.changesNothingWithoutTheAdminRight`.
