# The version of a catch-up's alteration can still misread the files that it removes

- **Found by** model-made tests of 691529e7, [the fix](../0.2.1/migration-alteration-version-misreads-removed-files.md) that refuses this version. That fix already recorded the case of the oldest retained version.
- **Symptom.** An Iceberg source has a file without field ids. Between two runs of `migrate`, it removes the file, drops the column `note` and adds another `note`. The first of the catch-up's two versions then shows the dropped column's values in the new column, in two cases:
  - Through the Iceberg catalog, with `VERSION AS OF` or `TABLE:vN`, in both Iceberg formats.
  - Through Tablelog's own readers, if it is the oldest retained version. Expiry by age never stops there, because both versions share a log object, but a pin of that version does.
- **Cause.** Only `SnapshotReader` calls `AlterationCheck`; `TableExporter.exportVersion` and the export's snapshot history do not. The check also accepts the oldest retained version, because the previous name mapping has expired, and `adopt` must list that version's files.
- **Fixed for the catalog.** A load of `TABLE:vN` now runs the check, the export omits that version from its snapshots, and a stale load stops before it.
- **Fixed for the oldest retained version.** Cleanup retains one more version if a pin names the alteration. A table that an earlier release left at that version keeps it until its next cleanup without the pin.
- **Tests.** `IcebergForeignFileTest.readsNoDroppedValueAtTheAlterationVersionOfACatchUp` and `CatchUpFeedTest.readsNoDroppedValueIfAPinStopsCleanupAtTheAlteration`.
