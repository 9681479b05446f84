# `upgrade-warehouse` stored too low a version bound

- **Found by** model-made tests of cb78466b.
- **Symptom.** Release 0.2.0 swapped a name twice. After `upgrade-warehouse`, `changes --from` accepted a version of the second table, and omitted rows of the third.
- **Cause.** That release removes a former name from the catalog once another table has it, and keeps no version. The bound covered only the directory whose initial name it was.
- **Fix.** `upgrade-warehouse` reads the renames and drops from the logs of the renamed directories, and raises each bound that is lower.
  Taking every renamed table for a possible predecessor needs no replay, but would refuse valid starts in unrelated tables.
- **Cost.** The command reads each such log up to its last rename. It skips an unreadable one with a warning, and writes a correction without a server. [Until it has run](../open/op4-name-bound-missing-until-upgrade-warehouse.md), the bound can be too low.
- **Tests.** `ReturningNameTest.restoresTheBoundFromTheLogsOfTheTables`, and its neighbour `changesNoCompleteBoundInAnUpgrade`. At first a damaged or denied log failed the command (`fix11-upgrade-warehouse-fails-on-unreadable-log`), which `restoresTheBoundsBesideADamagedLog` covers.
