# backup-promote-cannot-use-source-servers

- **Found by:** Model-made tests of 0b923a3e.
- **Symptom:** `promote` could not be given the source's servers, so a token without `TABLELOG_CA_FILE` was denied, with the advice to use `--force`.
- **Cause:** The second catalog was built without servers.
- **Fix:** It takes them from `TABLELOG_REMOTE_TABLELOG_SERVERS`, or from `TABLELOG_SERVERS` if `TABLELOG_WAREHOUSE` names that warehouse. A denial names the variable, and not `--force`.
- **Cost:** None.
- **Test:** `RemoteWarehouseTest.usesOnlyTheServersThatAreSetForTheOtherWarehouse`.
