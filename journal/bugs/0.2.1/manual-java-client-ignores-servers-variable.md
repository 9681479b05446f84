# manual-java-client-ignores-servers-variable

- **Found by:** Model-made tests of 0b923a3e.
- **Symptom:** A Java client with a token was denied with the advice to set `TABLELOG_SERVERS`, which it ignored.
- **Cause:** Only the command line and the connectors read the variable.
- **Fix:** It is the builder's default, unless `TABLELOG_WAREHOUSE` names another warehouse, as on the command line.
- **Cost:** A program that opens several warehouses under that variable must set `TABLELOG_WAREHOUSE`, or call `setServers`.
- **Test:** `PromotionRightsTest.takesTheServersOfItsWarehouseFromTheEnvironment`.
