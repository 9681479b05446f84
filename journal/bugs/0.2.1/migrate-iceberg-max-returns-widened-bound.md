# Iceberg's reader answered max from a widened bound

Model-made tests of 0b923a3e found it.

**Symptom.** `max` of a timestamp of a migrated Delta table was up to 999 microseconds too high.

**Cause.** Spark takes a manifest's bounds for exact values, and a migration widens Delta's rounded ones.

**Fix.** Inspected files get their actual bounds. For all others, the export of a table from Delta has the metrics mode `counts` on timestamps, which stops the push-down and keeps pruning. Cost: `min` and `max` of those columns read the rows.

**Test.** `IcebergForeignFileTest.declaresTheTimestampBoundsOfADeltaSourceInexact`.
